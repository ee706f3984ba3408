/*
 * Preloaded into a node of a local cluster by DiskEmulator. It acts only on the regular files below
 * ANABRANCH_EMULATED_DATA: it delays or fails their I/O as the control file requests,
 * and logs how to undo each write that has not been synced.
 *
 * ANABRANCH_EMULATOR_STATE names a directory:
 *   control           struct control, which DiskEmulator changes while the node runs
 *   undo/INODE.log    struct undo_record entries, each followed by the bytes that it overwrote
 *   undo/INODE.file   a hard link, which follows renames and prevents reuse of the inode number
 */
#define _GNU_SOURCE
#include <dlfcn.h>
#include <errno.h>
#include <fcntl.h>
#include <limits.h>
#include <linux/aio_abi.h>
#include <pthread.h>
#include <stdarg.h>
#include <stdbool.h>
#include <stdint.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <unistd.h>

/* The ordinals of DiskEmulator.Failure. */
enum failure { NONE, NO_SPACE_FOR_GROWTH, NO_SPACE_FOR_WRITES, SYNC_ERROR, PAGE_READ_ERROR };

struct control {
  int32_t sync_delay_millis;
  int32_t failure;
};

/* The offset of a record that reports a sync. Its length is the log size that the sync covers. */
#define SYNC_RECORD_OFFSET (-1)
#define CURRENT_POSITION (-1)

struct undo_record {
  int64_t offset;
  int64_t length;
  int64_t old_file_size;
  int64_t old_byte_count;
};

struct data_file {
  ino_t inode;
  off_t size;
  bool has_pages;
  char descriptor_path[32];
};

#define BLOCK_BYTES 4096
#define BAD_BLOCK_INTERVAL 3

/* By hash: the blocks that were written during PAGE_READ_ERROR. A disk remaps a bad sector then. */
static volatile bool remapped_blocks[1 << 20];

static const char *data_directory;
static const char *state_directory;
static const volatile struct control *control;

/* Makes a write and its undo record atomic with respect to the start and the end of a sync. */
static pthread_mutex_t undo_mutex = PTHREAD_MUTEX_INITIALIZER;

/* Returns the C library's definition. The loader can call a wrapper before the constructor. */
#define GET_ORIGINAL(name)                \
  ({                                      \
    static typeof(&name) original;        \
    if (original == NULL) {               \
      original = dlsym(RTLD_NEXT, #name); \
    }                                     \
    original;                             \
  })

static void require_success(bool succeeded, const char *operation) {
  if (!succeeded) {
    fprintf(stderr, "disk emulator: %s failed: %s\n", operation, strerror(errno));
    _exit(EXIT_FAILURE);
  }
}

__attribute__((constructor)) static void map_control_file(void) {
  data_directory = getenv("ANABRANCH_EMULATED_DATA");
  state_directory = getenv("ANABRANCH_EMULATOR_STATE");
  require_success(data_directory != NULL && state_directory != NULL, "getenv");
  char path[PATH_MAX];
  snprintf(path, sizeof path, "%s/control", state_directory);
  int descriptor = open(path, O_RDONLY | O_CLOEXEC);
  void *mapping = mmap(NULL, sizeof *control, PROT_READ, MAP_SHARED, descriptor, 0);
  require_success(mapping != MAP_FAILED, "mmap of the control file");
  close(descriptor);
  control = mapping;
}

/* Returns whether the descriptor is a regular file below data_directory, and describes it. */
static bool find_data_file(int descriptor, struct data_file *file) {
  struct stat status;
  if (control == NULL || fstat(descriptor, &status) != 0 || !S_ISREG(status.st_mode) ||
      status.st_nlink == 0) {
    return false;
  }
  file->inode = status.st_ino;
  file->size = status.st_size;
  snprintf(file->descriptor_path, sizeof file->descriptor_path, "/proc/self/fd/%d", descriptor);
  char path[PATH_MAX];
  ssize_t path_length = readlink(file->descriptor_path, path, sizeof path);
  ssize_t prefix_length = strlen(data_directory);
  if (path_length <= prefix_length || memcmp(path, data_directory, prefix_length) != 0) {
    return false;
  }
  file->has_pages = path_length > prefix_length + 7 && memcmp(path + prefix_length, "/pages/", 7) == 0;
  return path[prefix_length] == '/';
}

static volatile bool *get_remap_flag(const struct data_file *file, off_t block) {
  return &remapped_blocks[(file->inode * 40503 + block) % sizeof remapped_blocks];
}

static bool has_bad_block(const struct data_file *file, off_t offset, size_t length) {
  for (off_t block = offset / BLOCK_BYTES; block * BLOCK_BYTES < offset + (off_t)length; block++) {
    if (file->has_pages && block % BAD_BLOCK_INTERVAL == 0 && !*get_remap_flag(file, block)) {
      return true;
    }
  }
  return false;
}

static void format_undo_path(char *path, const struct data_file *file, const char *extension) {
  snprintf(path, PATH_MAX, "%s/undo/%ju.%s", state_directory, (uintmax_t)file->inode, extension);
}

static off_t get_undo_log_size(const struct data_file *file) {
  char path[PATH_MAX];
  format_undo_path(path, file, "log");
  struct stat status;
  return stat(path, &status) == 0 ? status.st_size : 0;
}

static void append_undo_record(const struct data_file *file, const struct undo_record *record) {
  char path[PATH_MAX];
  format_undo_path(path, file, "log");
  int log = open(path, O_WRONLY | O_APPEND | O_CREAT | O_CLOEXEC, 0600);
  ssize_t size = sizeof *record + record->old_byte_count;
  require_success(GET_ORIGINAL(write)(log, record, size) == size, "write of an undo record");
  close(log);
}

static void log_write(const struct data_file *file, off_t offset, size_t length) {
  for (off_t block = offset / BLOCK_BYTES; block * BLOCK_BYTES < offset + (off_t)length; block++) {
    if (file->has_pages && control->failure == PAGE_READ_ERROR) {
      *get_remap_flag(file, block) = true;
    }
  }
  char path[PATH_MAX];
  format_undo_path(path, file, "file");
  int link_result = linkat(AT_FDCWD, file->descriptor_path, AT_FDCWD, path, AT_SYMLINK_FOLLOW);
  require_success(link_result == 0 || errno == EEXIST || errno == ENOENT, "link of a data file");
  struct undo_record *record = malloc(sizeof *record + length);
  require_success(record != NULL, "malloc");
  /* The node's own descriptor can be write-only. */
  int reader = open(file->descriptor_path, O_RDONLY | O_CLOEXEC);
  ssize_t old_byte_count = GET_ORIGINAL(pread64)(reader, record + 1, length, offset);
  require_success(old_byte_count >= 0, "read of the overwritten bytes");
  close(reader);
  *record = (struct undo_record){offset, length, file->size, old_byte_count};
  append_undo_record(file, record);
  free(record);
}

/* A sync covers only the writes before its start. */
static int sync_data_file(int descriptor, const struct data_file *file, int (*sync_file)(int)) {
  pthread_mutex_lock(&undo_mutex);
  struct undo_record record = {SYNC_RECORD_OFFSET, get_undo_log_size(file), 0, 0};
  pthread_mutex_unlock(&undo_mutex);
  for (int millis = 0; millis < control->sync_delay_millis; millis++) {
    usleep(1000);
  }
  if (control->failure == SYNC_ERROR) {
    errno = EIO;
    return -1;
  }
  if (sync_file(descriptor) != 0) {
    return -1;
  }
  pthread_mutex_lock(&undo_mutex);
  if (get_undo_log_size(file) > record.length) {
    append_undo_record(file, &record);
  } else {
    char path[PATH_MAX];
    format_undo_path(path, file, "log");
    unlink(path);
    format_undo_path(path, file, "file");
    unlink(path);
  }
  pthread_mutex_unlock(&undo_mutex);
  return 0;
}

static bool lacks_space(const struct data_file *file, off_t offset, size_t length) {
  return control->failure == NO_SPACE_FOR_WRITES ||
         (control->failure == NO_SPACE_FOR_GROWTH && offset + (off_t)length > file->size);
}

static ssize_t write_data_file(int descriptor, const struct data_file *file, const void *bytes,
                               size_t length, off_t position) {
  int flags = fcntl(descriptor, F_GETFL);
  off_t offset = position;
  if (position == CURRENT_POSITION) {
    offset = flags & O_APPEND ? file->size : lseek(descriptor, 0, SEEK_CUR);
  }
  if (lacks_space(file, offset, length)) {
    errno = ENOSPC;
    return -1;
  }
  pthread_mutex_lock(&undo_mutex);
  log_write(file, offset, length);
  ssize_t result = position == CURRENT_POSITION
                       ? GET_ORIGINAL(write)(descriptor, bytes, length)
                       : GET_ORIGINAL(pwrite64)(descriptor, bytes, length, position);
  pthread_mutex_unlock(&undo_mutex);
  if (result >= 0 && (flags & O_DSYNC) &&
      sync_data_file(descriptor, file, GET_ORIGINAL(fdatasync)) != 0) {
    return -1;
  }
  return result;
}

ssize_t write(int descriptor, const void *bytes, size_t length) {
  struct data_file file;
  return find_data_file(descriptor, &file)
             ? write_data_file(descriptor, &file, bytes, length, CURRENT_POSITION)
             : GET_ORIGINAL(write)(descriptor, bytes, length);
}

ssize_t pwrite64(int descriptor, const void *bytes, size_t length, off64_t position) {
  struct data_file file;
  return position >= 0 && find_data_file(descriptor, &file)
             ? write_data_file(descriptor, &file, bytes, length, position)
             : GET_ORIGINAL(pwrite64)(descriptor, bytes, length, position);
}

ssize_t pwrite(int descriptor, const void *bytes, size_t length, off_t position) {
  return pwrite64(descriptor, bytes, length, position);
}

ssize_t pread64(int descriptor, void *bytes, size_t length, off64_t position) {
  struct data_file file;
  if (control != NULL && control->failure == PAGE_READ_ERROR && find_data_file(descriptor, &file) &&
      has_bad_block(&file, position, length)) {
    errno = EIO;
    return -1;
  }
  return GET_ORIGINAL(pread64)(descriptor, bytes, length, position);
}

ssize_t pread(int descriptor, void *bytes, size_t length, off_t position) {
  return pread64(descriptor, bytes, length, position);
}

/* Logs the writes of io_submit. The node syncs their files only after they have completed. */
static bool log_requests(long request_count, struct iocb **requests) {
  for (long index = 0; index < request_count; index++) {
    const struct iocb *request = requests[index];
    struct data_file file;
    if (request->aio_lio_opcode == IOCB_CMD_PWRITE && find_data_file(request->aio_fildes, &file)) {
      if (lacks_space(&file, request->aio_offset, request->aio_nbytes)) {
        return false;
      }
      pthread_mutex_lock(&undo_mutex);
      log_write(&file, request->aio_offset, request->aio_nbytes);
      pthread_mutex_unlock(&undo_mutex);
    }
  }
  return true;
}

long syscall(long number, ...) {
  long arguments[6];
  va_list list;
  va_start(list, number);
  for (int index = 0; index < 6; index++) {
    arguments[index] = va_arg(list, long);
  }
  va_end(list);
  if (number == SYS_io_submit && !log_requests(arguments[1], (struct iocb **)arguments[2])) {
    errno = ENOSPC;
    return -1;
  }
  return GET_ORIGINAL(syscall)(number, arguments[0], arguments[1], arguments[2], arguments[3],
                               arguments[4], arguments[5]);
}

int fsync(int descriptor) {
  struct data_file file;
  return find_data_file(descriptor, &file)
             ? sync_data_file(descriptor, &file, GET_ORIGINAL(fsync))
             : GET_ORIGINAL(fsync)(descriptor);
}

int fdatasync(int descriptor) {
  struct data_file file;
  return find_data_file(descriptor, &file)
             ? sync_data_file(descriptor, &file, GET_ORIGINAL(fdatasync))
             : GET_ORIGINAL(fdatasync)(descriptor);
}

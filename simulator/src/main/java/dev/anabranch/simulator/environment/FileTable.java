package dev.anabranch.simulator.environment;

import java.nio.file.NoSuchFileException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.random.RandomGenerator;

/** The directory entries of a disk. A power cut keeps a prefix of each directory's changes. */
final class FileTable {
  private final SortedMap<String, FileContent> files = new TreeMap<>();

  /** For each directory with unsynced changes, its entries before each change. */
  private final SortedMap<String, List<Map<String, FileContent>>> earlierEntries = new TreeMap<>();

  SortedMap<String, FileContent> getFiles() {
    return files;
  }

  FileContent openFile(String path) {
    FileContent content = files.get(path);
    if (content == null) {
      recordEntries(getDirectory(path));
      content = new FileContent();
      files.put(path, content);
    }
    return content;
  }

  List<String> listFiles(String directory) {
    return getEntries(directory).keySet().stream()
        .map(path -> path.substring(path.lastIndexOf('/') + 1))
        .toList();
  }

  void deleteFile(String path) {
    recordEntries(getDirectory(path));
    files.remove(path);
  }

  void renameFile(String sourcePath, String targetPath) throws NoSuchFileException {
    if (!files.containsKey(sourcePath)) {
      throw new NoSuchFileException(sourcePath);
    }
    recordEntries(getDirectory(sourcePath));
    recordEntries(getDirectory(targetPath));
    files.put(targetPath, files.remove(sourcePath));
  }

  void syncDirectory(String directory) {
    earlierEntries.remove(normalizeDirectory(directory));
  }

  void loseUnsyncedWrites(RandomGenerator random) {
    earlierEntries.forEach(
        (directory, versions) -> {
          int keptChangeCount = random.nextInt(versions.size() + 1);
          if (keptChangeCount < versions.size()) {
            files.keySet().removeAll(getEntries(directory).keySet());
            files.putAll(versions.get(keptChangeCount));
          }
        });
    earlierEntries.clear();
    files.values().forEach(content -> content.loseUnsyncedWrites(random));
  }

  FileTable copyTable() {
    FileTable copy = new FileTable();
    files.forEach((path, content) -> copy.files.put(path, content.copyContent()));
    return copy;
  }

  private void recordEntries(String directory) {
    earlierEntries.computeIfAbsent(directory, _ -> new ArrayList<>()).add(getEntries(directory));
  }

  private SortedMap<String, FileContent> getEntries(String directory) {
    String normalizedDirectory = normalizeDirectory(directory);
    SortedMap<String, FileContent> entries = new TreeMap<>(files);
    entries.keySet().removeIf(path -> !getDirectory(path).equals(normalizedDirectory));
    return entries;
  }

  private static String normalizeDirectory(String directory) {
    return directory.equals(".") ? "" : directory;
  }

  private static String getDirectory(String path) {
    return path.substring(0, Math.max(0, path.lastIndexOf('/')));
  }
}

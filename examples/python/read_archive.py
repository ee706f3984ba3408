"""Prints the feed of an archive as JSON lines, and resumes where its last call ended.

Usage: python read_archive.py ARCHIVE_DIRECTORY/NAMESPACE_ID CURSOR_FILE
"""

import json
import sys
from pathlib import Path

from google.protobuf.json_format import MessageToDict
from google.protobuf.unknown_fields import UnknownFieldSet
from temporalio.api.export.v1 import WorkflowExecutions

MANIFEST_FIELD = 1000


def read_batch(archive: Path, partition: str, number: int) -> bytes | None:
    """For a bucket, replace this with a GetObject of the same key."""
    path = archive / f"batches/{partition}/{number // 1000:06}/{number:09}.binpb"
    return path.read_bytes() if path.exists() else None


def print_batch(content: bytes) -> None:
    batch = WorkflowExecutions.FromString(content)
    unknown = UnknownFieldSet(batch)
    fields = {unknown[i].field_number: unknown[i].data for i in range(len(unknown))}
    manifest = json.loads(fields[MANIFEST_FIELD])
    for run, item in zip(manifest["runs"], batch.items, strict=True):
        print(json.dumps({"closed": run, "history": MessageToDict(item.history)}))
    for supersession in manifest["supersessions"]:
        print(json.dumps({"superseded": supersession}))
    for run_id in manifest["removedRunIds"]:
        print(json.dumps({"removed": run_id}))


def read_feed(archive: Path, cursor_file: Path) -> None:
    cursor = json.loads(cursor_file.read_text()) if cursor_file.exists() else {}
    for partition in [path.name for path in archive.glob("batches/*")]:
        number = cursor.get(partition, 0)
        while (content := read_batch(archive, partition, number)) is not None:
            print_batch(content)
            number += 1
        cursor[partition] = number
    # A crash before this point repeats batches, and omits none.
    sys.stdout.flush()
    new_file = cursor_file.with_name(cursor_file.name + ".new")
    new_file.write_text(json.dumps(cursor))
    new_file.replace(cursor_file)


if __name__ == "__main__":
    read_feed(Path(sys.argv[1]), Path(sys.argv[2]))

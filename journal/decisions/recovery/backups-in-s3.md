# Backups in S3

2027-01-10 · current

**Problem.** A model that ran 0.5 as a platform team would needed rclone and a script to get a backup off the machine. `s3://` was taken for a directory, nothing
told a backup's age, and a job in a new pod lost the note that keeps a second restore from repeating names.

## The client

| Option | Why, or why not |
|---|---|
| AWS's SDK 2, on the JDK's HTTP client | Chosen. 9 MB, and it knows profiles and pods' roles. |
| The same with its default transports | They bring a second Netty and Apache's client, for a command that sends one request at a time. |
| Our own signing, or running rclone | Credentials are the hard part, and a release should need no other program. |

It is a module of its own, which only `backup` and `restore` load. A backup is still written to a local file first. It is compared with the earlier one while it is
written, and a restore reads it up to three times, so streaming would save only disk. Parts are of 16 MiB, each with an MD5, and one that fails is sent again alone.

## Retention must not delete the last good backup

One file was already guarded: [an empty store cannot replace it](../../bugs/recovery/bug-backup-of-a-lost-store-replaces-the-good-one.md). A series with new names would have brought that bug back
twice. The empty backup would be the newest, and so be restored. And after N runs it would have pushed out every good one. So a new backup is compared with the newest readable one,
at the price of downloading that.

- **By count, not by age.** "Older than 14 days" deletes all but one backup at the first success after two weeks of failures.
- **A name follows the newest,** whatever the clock says. Otherwise one backup from a clock that was ahead would stay the newest, and `--keep` would delete the real ones.
- **Every write is conditional** on the object that was looked at. If the answer to a write is lost, the client's retry fails its own condition. So each upload has a random
  mark in its metadata, by which it knows that it has succeeded. `S3BackupTest` drops that answer.
- **The notes are one object,** with the same name and text as on a disk, so a folder can be copied either way. An object for each note would need no conditional write, but would be a second format.

## The age

The command commits the backup's date to the store once the file is in place, and every server exports its age. A text file for the node exporter, or a push gateway, would not outlive a pod.
The key lies beside the backup's lease, which servers already read once a second, so there is no new read. A load clears it, since a restored cluster has had no backup of its own.
The commonest failure is a job that has never succeeded, which has no age, so that has a second alert.

## One run

100,000 nodes of 700 bytes make a file of 83 MB. On four shared cores, with a load of 46 on the machine's 32, a backup took 3.7 s to a file and 4.3 s to MinIO on loopback, and
`backup verify` took 3.9 s from there. A second backup was killed after its first part, and left the first as the only one, and sound.

**Not done.** `archive`, `export --backup` and `tree diff` take no `s3://`. Nothing is compressed or encrypted. It has run only against MinIO, with keys.

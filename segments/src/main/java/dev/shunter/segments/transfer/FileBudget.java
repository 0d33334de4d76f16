package dev.shunter.segments.transfer;

import dev.shunter.segments.chunk.DataFile;
import dev.shunter.segments.file.FileOutput;
import dev.shunter.segments.file.FileStorage;
import dev.shunter.segments.file.StoredFile;
import dev.shunter.segments.transfer.FileEntry.Location;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Divides a planner's memory and disk among the files of all publishers. Its own files always stay,
 * since their publisher evicts them. The others are ranked by this planner's searches per byte. Not
 * thread-safe.
 */
final class FileBudget {
  /** Ranks unsearched files by their size, and keeps single searches from evicting them. */
  private static final double BASE_SEARCH_SHARE = 0.01;

  /** A file displaces a held one only if it is this many times better. */
  private static final int HELD_RANK_FACTOR = 2;

  private final FileStorage storage;
  private long freeHeapByteCount;
  private long freeDiskByteCount;

  FileBudget(FileStorage storage) {
    this.storage = storage;
    resetFreeBytes();
  }

  /** Sets the location of all {@code entries}, and reports their size to the storage. */
  void placeFiles(Collection<FileEntry> entries) {
    List<FileEntry> published = new ArrayList<>();
    List<FileEntry> replicated = new ArrayList<>();
    entries.forEach(entry -> (entry.isPublished() ? published : replicated).add(entry));
    Map<FileEntry, Location> locations = findLocations(published, replicated);
    if (locations.containsValue(Location.NONE)) {
      Map<FileEntry, Double> ranks = new HashMap<>();
      replicated.forEach(entry -> ranks.put(entry, computeRank(entry)));
      replicated.sort(Comparator.<FileEntry, Double>comparing(ranks::get).reversed());
      locations = findLocations(published, replicated);
    }
    locations.forEach((entry, location) -> entry.location = location);
    storage.setReplicatedBytes(
        replicated.stream().mapToLong(entry -> entry.file.getHeapByteCount()).sum(),
        replicated.stream().mapToLong(entry -> entry.file.getDiskByteCount()).sum());
  }

  /** Takes the room for {@code file} from what the latest {@link #placeFiles} has left. */
  Location placeFile(DataFile file) {
    StoredFile bytes = file.getBytes();
    long heapByteCount = file.getHeapByteCount();
    long diskByteCount = file.getDiskByteCount();
    if (bytes.isReadable()) {
      return takeBytes(heapByteCount, diskByteCount) ? getLocation(bytes) : Location.NONE;
    }
    long otherDiskByteCount = diskByteCount - (bytes.isMapped() ? bytes.getByteCount() : 0);
    if (bytes.getByteCount() >= FileOutput.MINIMUM_DISK_BYTE_COUNT
        && takeBytes(heapByteCount, otherDiskByteCount + bytes.getByteCount())) {
      return Location.DISK;
    }
    return takeBytes(heapByteCount + bytes.getByteCount(), otherDiskByteCount)
        ? Location.HEAP
        : Location.NONE;
  }

  private Map<FileEntry, Location> findLocations(
      List<FileEntry> published, List<FileEntry> replicated) {
    resetFreeBytes();
    Map<FileEntry, Location> locations = HashMap.newHashMap(published.size() + replicated.size());
    for (FileEntry entry : published) {
      StoredFile bytes = entry.file.getBytes();
      if (bytes.isReadable()) {
        freeHeapByteCount -= entry.file.getHeapByteCount();
        freeDiskByteCount -= entry.file.getDiskByteCount();
        locations.put(entry, getLocation(bytes));
      } else {
        locations.put(entry, placeFile(entry.file));
      }
    }
    replicated.forEach(entry -> locations.put(entry, placeFile(entry.file)));
    return locations;
  }

  private boolean takeBytes(long heapByteCount, long diskByteCount) {
    if (heapByteCount > freeHeapByteCount || diskByteCount > Math.max(0, freeDiskByteCount)) {
      return false;
    }
    freeHeapByteCount -= heapByteCount;
    freeDiskByteCount -= diskByteCount;
    return true;
  }

  private void resetFreeBytes() {
    freeHeapByteCount = storage.getMemoryByteLimit();
    freeDiskByteCount = storage.getDiskByteLimit();
  }

  private static Location getLocation(StoredFile bytes) {
    return bytes.isMapped() ? Location.DISK : Location.HEAP;
  }

  private static double computeRank(FileEntry entry) {
    return (BASE_SEARCH_SHARE + entry.searchShare)
        * (entry.location == Location.NONE ? 1 : HELD_RANK_FACTOR)
        / entry.file.getBytes().getByteCount();
  }
}

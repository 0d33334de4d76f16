package dev.shunter.connector.lake;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.annotation.JsonAutoDetect;
import com.fasterxml.jackson.annotation.PropertyAccessor;
import com.fasterxml.jackson.databind.MapperFeature;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.json.JsonMapper;
import com.google.common.collect.Maps;
import dev.shunter.connector.lake.store.ReadScope;
import dev.shunter.connector.lake.store.StoredObject;
import dev.shunter.connector.lake.table.DataFile;
import dev.shunter.connector.lake.table.TableFiles;
import dev.shunter.connector.lake.table.TableHandle;
import dev.shunter.core.error.SqlException;
import dev.shunter.core.error.SqlState;
import dev.shunter.core.plan.PreparedFragment;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Some row groups of pinned file versions, which any planner can read.
 *
 * @param partitionNames those of the table on the planner that listed the files
 * @param logObjects identify the version of a table format; empty for plain files
 */
record LakeSplit(
    String prefix, Set<String> partitionNames, List<StoredObject> logObjects, List<Part> parts) {
  /** Bounds the work that is repeated after a planner fails. */
  private static final long MAXIMUM_BYTE_COUNT = 2L << 30;

  private static final ObjectMapper JSON =
      JsonMapper.builder()
          .disable(MapperFeature.AUTO_DETECT_GETTERS, MapperFeature.AUTO_DETECT_IS_GETTERS)
          .visibility(PropertyAccessor.FIELD, JsonAutoDetect.Visibility.ANY)
          .build();

  /** The share {@code index} of {@code count} equal shares of a file's row groups. */
  record Part(StoredObject object, int index, int count) {
    boolean hasRowGroup(int rowGroupIndex, int rowGroupCount) {
      return (long) rowGroupIndex * count / rowGroupCount == index;
    }
  }

  /** Returns the encoded splits of {@code scan}. */
  record ListingRequest(LakeFragment scan, int desiredCount) implements PreparedFragment {
    @Override
    public String getNativeText() {
      return "SPLITS OF " + scan.getNativeText();
    }
  }

  /** Returns the rows of {@code scan} in {@code split}. */
  record ReadRequest(LakeFragment scan, LakeSplit split) implements PreparedFragment {
    @Override
    public String getNativeText() {
      return "SPLIT OF " + scan.getNativeText();
    }
  }

  /** Returns splits of similar size, in which no file has two parts. */
  static List<LakeSplit> divideFiles(
      TableHandle table, List<StoredObject> logObjects, List<DataFile> files, int desiredCount) {
    long totalByteCount = files.stream().mapToLong(file -> file.object().size()).sum();
    long targetByteCount =
        Math.clamp(
            Math.ceilDiv(totalByteCount, desiredCount),
            TableHandle.MINIMUM_SPLIT_BYTE_COUNT,
            MAXIMUM_BYTE_COUNT);
    List<LakeSplit> splits = new ArrayList<>();
    long splitByteCount = 0;
    for (DataFile file : files) {
      int partCount = (int) Math.max(1, file.object().size() / targetByteCount);
      long partByteCount = file.object().size() / partCount;
      for (int index = 0; index < partCount; index++) {
        if (splits.isEmpty() || index > 0 || splitByteCount + partByteCount / 2 > targetByteCount) {
          splits.add(
              new LakeSplit(table.prefix(), table.partitionNames(), logObjects, new ArrayList<>()));
          splitByteCount = 0;
        }
        splits.getLast().parts().add(new Part(file.object(), index, partCount));
        splitByteCount += partByteCount;
      }
    }
    return splits;
  }

  static LakeSplit decodeSplit(byte[] bytes) {
    try {
      return JSON.readValue(bytes, LakeSplit.class);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  byte[] encodeSplit() {
    return JSON.valueToTree(this).toString().getBytes(UTF_8);
  }

  Map<StoredObject, Part> indexParts() {
    return Maps.uniqueIndex(parts, Part::object);
  }

  /** Returns the files of the parts, or throws if this planner has another view of the table. */
  List<DataFile> resolveFiles(LakeFragment scan, TableFiles tableFiles, ReadScope scope) {
    TableHandle table = scan.getHandle();
    Set<StoredObject> objects = indexParts().keySet();
    if (table.prefix().equals(prefix)
        && table.partitionNames().equals(partitionNames)
        && (table.log() == null) == logObjects.isEmpty()) {
      List<DataFile> files =
          table.log() == null
              ? tableFiles.resolveFiles(prefix, objects, scope)
              : tableFiles.selectEntries(scan.getTable(), logObjects, true, scope).files().stream()
                  .filter(file -> objects.contains(file.object()))
                  .toList();
      if (files.size() == parts.size()) {
        return files;
      }
    }
    throw new SqlException(
        SqlState.FDW_ERROR, "table " + scan.getTable() + " differs from that of its split");
  }
}

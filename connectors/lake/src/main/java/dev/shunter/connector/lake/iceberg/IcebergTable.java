package dev.shunter.connector.lake.iceberg;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Lists;
import com.google.common.collect.Multiset;
import dev.shunter.connector.lake.parquet.FieldSchema;
import dev.shunter.connector.lake.parquet.FieldSchema.Shape;
import dev.shunter.connector.lake.store.StoredObject;
import dev.shunter.connector.lake.table.DataFile;
import dev.shunter.connector.lake.table.MetadataFiles;
import dev.shunter.connector.lake.table.TableVersion;
import dev.shunter.connector.lake.table.UnservedTableException;
import dev.shunter.core.catalog.TableColumn;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.ReadOnlyFileSystemException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import org.apache.iceberg.BaseTable;
import org.apache.iceberg.ContentFile;
import org.apache.iceberg.DeleteFile;
import org.apache.iceberg.FileContent;
import org.apache.iceberg.FileFormat;
import org.apache.iceberg.FileScanTask;
import org.apache.iceberg.Schema;
import org.apache.iceberg.SchemaParser;
import org.apache.iceberg.StaticTableOperations;
import org.apache.iceberg.TableMetadata;
import org.apache.iceberg.TableMetadataParser;
import org.apache.iceberg.TableProperties;
import org.apache.iceberg.inmemory.InMemoryInputFile;
import org.apache.iceberg.io.CloseableIterable;
import org.apache.iceberg.io.FileIO;
import org.apache.iceberg.io.InputFile;
import org.apache.iceberg.io.OutputFile;
import org.apache.iceberg.mapping.MappedField;
import org.apache.iceberg.mapping.NameMapping;
import org.apache.iceberg.mapping.NameMappingParser;
import org.apache.iceberg.types.Types.NestedField;
import org.jspecify.annotations.Nullable;

/** One metadata file of an Iceberg table, whose manifests the library reads through the store. */
final class IcebergTable implements FileIO {
  /** The keys of equality deletes are held in memory. */
  private static final int MAXIMUM_DELETED_KEY_COUNT = 1_000_000;

  private final MetadataFiles files;
  private final TableMetadata metadata;
  private final String prefix;
  private final @Nullable NameMapping nameMapping;
  private final String schemaId;

  /** A {@code prefix} replaces the location in the metadata, so that a copied table is readable. */
  IcebergTable(TableMetadata metadata, @Nullable String prefix, MetadataFiles files) {
    this.files = files;
    this.metadata = metadata;
    this.prefix =
        prefix != null ? prefix : files.resolvePath(metadata.location().replaceFirst("/?$", "/"));
    String mapping = metadata.properties().get(TableProperties.DEFAULT_NAME_MAPPING);
    nameMapping = mapping == null ? null : NameMappingParser.fromJson(mapping);
    schemaId = SchemaParser.toJson(new Schema(metadata.schema().columns())) + mapping;
  }

  static TableMetadata readMetadata(StoredObject metadataFile, MetadataFiles files) {
    return TableMetadataParser.read(
        new InMemoryInputFile(metadataFile.path(), files.readBytes(metadataFile)));
  }

  TableVersion readVersion() {
    if (metadata.properties().containsKey(TableProperties.ENCRYPTION_TABLE_KEY)) {
      throw new UnservedTableException("the Iceberg feature encryption is not supported");
    }
    List<TableColumn> columns =
        getSchema().columns().stream()
            .map(
                field ->
                    new TableColumn(field.name(), IcebergTypes.convertType(field.type()), true))
            .toList();
    List<String> partitionNames =
        metadata.spec().fields().stream()
            .map(field -> getSchema().asStruct().field(field.sourceId()))
            .filter(Objects::nonNull)
            .map(field -> field.name())
            .toList();
    ManifestLists.requireAllManifests(metadata, this);
    List<FileScanTask> fileTasks = new ArrayList<>();
    IcebergDeletes deletes = new IcebergDeletes(this, files);
    BaseTable table = new BaseTable(new StaticTableOperations(metadata, this), prefix, _ -> {});
    try (ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor();
        CloseableIterable<FileScanTask> tasks =
            table.newScan().includeColumnStats().planWith(executor).planFiles()) {
      for (FileScanTask task : tasks) {
        task.deletes().forEach(this::requireSupportedDeletes);
        requireSupportedFormat(task.file());
        if (task.deletes().stream()
                .filter(file -> file.content() == FileContent.EQUALITY_DELETES)
                .mapToLong(DeleteFile::recordCount)
                .sum()
            > MAXIMUM_DELETED_KEY_COUNT) {
          throw new UnservedTableException(
              "more than "
                  + MAXIMUM_DELETED_KEY_COUNT
                  + " equality deletes apply to one file; compact the table");
        }
        fileTasks.add(task);
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    Multiset<String> locations =
        HashMultiset.create(Lists.transform(fileTasks, task -> task.file().location()));
    List<DataFile> dataFiles = new ArrayList<>();
    for (FileScanTask task : fileTasks) {
      ContentFile<?> file = task.file();
      // The entries of a file that was appended twice need different objects, which identify them
      // in splits.
      StoredObject object =
          locations.count(file.location()) == 1
              ? describeFile(file)
              : describeFile(
                  file.location(),
                  file.fileSizeInBytes(),
                  file.manifestLocation() + "#" + file.pos());
      dataFiles.add(new DataFile(object, Map.of(), new IcebergEntry(this, task, deletes)));
    }
    return new TableVersion(columns, partitionNames, dataFiles);
  }

  String resolvePath(String location) {
    return files.resolvePath(location, metadata.location(), prefix);
  }

  TableMetadata readEarlierMetadata(String location) {
    return readMetadata(files.describeFile(resolvePath(location)), files);
  }

  List<StoredObject> listDirectory(String path) {
    return files.listDirectory(path);
  }

  Schema getSchema() {
    return metadata.schema();
  }

  /**
   * A later commit can add another file under the same location, so the version names the commit.
   */
  StoredObject describeFile(ContentFile<?> file) {
    // Format 1 has no sequence numbers.
    String commitId =
        file.fileSequenceNumber() instanceof Long number && number > 0
            ? number.toString()
            : file.manifestLocation();
    return describeFile(file.location(), file.fileSizeInBytes(), commitId);
  }

  /** Returns a value that is equal for two versions which read the same columns from a file. */
  Object identifySchema() {
    return schemaId;
  }

  private StoredObject describeFile(String location, long size, String commitId) {
    return StoredObject.createImmutable(
        resolvePath(location), size, metadata.uuid() + "@" + commitId);
  }

  /**
   * Returns a field that files identify by its id, or by the name mapping if they were imported.
   */
  FieldSchema convertField(NestedField field) {
    List<String> storedNames = null;
    if (nameMapping != null) {
      storedNames =
          nameMapping.find(field.fieldId()) instanceof MappedField mapped
              ? List.copyOf(mapped.names())
              : List.of();
    }
    Shape shape =
        switch (field.type().typeId()) {
          case STRUCT -> Shape.STRUCT;
          case LIST -> Shape.LIST;
          case MAP -> Shape.MAP;
          default -> Shape.PRIMITIVE;
        };
    return new FieldSchema(
        field.name(),
        shape,
        IcebergTypes.convertType(field.type()),
        new FieldSchema.Identity(field.fieldId(), storedNames, false),
        shape == Shape.PRIMITIVE
            ? List.of()
            : field.type().asNestedType().fields().stream().map(this::convertField).toList(),
        IcebergTypes.convertValue(field.type(), field.initialDefault()));
  }

  /** Opens a manifest list, whose size the metadata does not record. */
  @Override
  public InputFile newInputFile(String location) {
    byte[] content = files.readBytes(files.describeFile(resolvePath(location)));
    ManifestLists.requireCompleteBlocks(location, content);
    return new InMemoryInputFile(location, content);
  }

  @Override
  public InputFile newInputFile(String location, long size) {
    return new InMemoryInputFile(location, files.readBytes(describeFile(location, size, "")));
  }

  @Override
  public OutputFile newOutputFile(String location) {
    throw new ReadOnlyFileSystemException();
  }

  @Override
  public void deleteFile(String location) {
    throw new ReadOnlyFileSystemException();
  }

  private void requireSupportedDeletes(DeleteFile file) {
    requireSupportedFormat(file);
    for (int fieldId : Objects.requireNonNullElse(file.equalityFieldIds(), List.<Integer>of())) {
      if (getSchema().asStruct().field(fieldId) == null) {
        throw new UnservedTableException(
            "Iceberg equality deletes on a nested or dropped column are not supported");
      }
    }
  }

  private static void requireSupportedFormat(ContentFile<?> file) {
    if (file.format() != FileFormat.PARQUET && file.format() != FileFormat.PUFFIN) {
      throw new UnservedTableException(
          "Iceberg files in the format " + file.format() + " are not supported");
    }
  }
}

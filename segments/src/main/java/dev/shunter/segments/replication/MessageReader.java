package dev.shunter.segments.replication;

import com.google.common.primitives.Longs;
import dev.shunter.core.catalog.Table;
import dev.shunter.core.connector.CopySource;
import dev.shunter.segments.chunk.Chunk;
import dev.shunter.segments.chunk.Constraint;
import dev.shunter.segments.chunk.KeyRanges;
import dev.shunter.segments.chunk.VisibleRows;
import dev.shunter.segments.table.Region;
import dev.shunter.segments.table.RowImages;
import dev.shunter.segments.table.SegmentHeader;
import dev.shunter.segments.table.SegmentHits;
import dev.shunter.segments.table.TableVersion;
import dev.shunter.segments.table.VersionName;
import java.io.DataInput;
import java.io.IOException;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Decodes the messages of a {@link MessageWriter}. Input that is truncated or has a wrong tag
 * raises an {@link IOException}, and a count allocates nothing by itself. Not thread-safe.
 */
public final class MessageReader {
  private static final List<MessageTag> TAGS = List.of(MessageTag.values());

  private interface ElementReader<T> {
    T readElement() throws IOException;
  }

  private final ValueCodec values;
  private final DataInput input;
  private @Nullable Object previousLabel;

  public MessageReader(ValueCodec values, DataInput input) {
    this.values = values;
    this.input = input;
  }

  public ReplicaMessage readReplicaMessage() throws IOException {
    MessageTag tag = readTag();
    return switch (tag) {
      case READ_INDEX ->
          new ReplicaMessage.ReadIndex(input.readLong(), readSet(() -> readSet(this::readScope)));
      case RIGHTS_CHECK ->
          new ReplicaMessage.RightsCheck(
              input.readLong(), values.readTable(input), readSet(() -> values.readPart(input)));
      case RIGHTS_CANCELLATION -> new ReplicaMessage.RightsCancellation(input.readLong());
      case DEMAND ->
          new ReplicaMessage.Demand(
              values.readTable(input),
              readList(this::readMiss),
              readMap(input::readLong, () -> new SegmentHits(input.readLong(), input.readDouble())),
              input.readBoolean());
      default -> throw createTagError(tag, "a replica's message");
    };
  }

  public PublisherMessage readPublisherMessage() throws IOException {
    MessageTag tag = readTag();
    return switch (tag) {
      case VERSION_DELTA -> readDelta(values.readTable(input));
      case TABLE_REMOVAL -> new PublisherMessage.TableRemoval(values.readTable(input));
      case ROUND ->
          new PublisherMessage.Round(
              input.readLong(),
              input.readLong(),
              readMap(this::readScope, this::readAnswer),
              input.readBoolean());
      case REFUSAL -> new PublisherMessage.Refusal(input.readLong(), readSet(this::readScope));
      case RIGHTS_RESULT ->
          new PublisherMessage.RightsResult(input.readLong(), input.readBoolean());
      default -> throw createTagError(tag, "a publisher's message");
    };
  }

  private VersionDelta readDelta(Table table) throws IOException {
    return new VersionDelta(
        table,
        readOptional(this::readName),
        readName(),
        readStateEdit(table),
        readList(() -> new SegmentHeader(input.readLong(), readRegion(), readBits())),
        readSet(input::readLong),
        readMap(input::readLong, () -> readList(this::readEdit)),
        new RowImages(readList(this::readLongs), input.readBoolean()),
        new TableVersion.Durations(input.readLong(), input.readLong()));
  }

  private StateEdit readStateEdit(Table table) throws IOException {
    return input.readBoolean()
        ? new StateEdit.Replacement(values.readState(table, input))
        : new StateEdit.PartChanges(
            readMap(this::readLabel, this::readLabel), readSet(() -> values.readPart(input)));
  }

  private Object readLabel() throws IOException {
    if (!input.readBoolean()) {
      previousLabel = values.readPart(input);
    }
    return Objects.requireNonNull(previousLabel);
  }

  private ChunkEdit readEdit() throws IOException {
    MessageTag tag = readTag();
    return switch (tag) {
      case KEEP -> new ChunkEdit.Keep(input.readInt(), input.readInt());
      case MASK -> new ChunkEdit.Mask(input.readInt(), readBits());
      case ADD -> {
        Chunk chunk = values.readChunk(input);
        Object part = readOptional(this::readLabel);
        BitSet deletedRows = readOptional(this::readBits);
        yield new ChunkEdit.Add(
            new VisibleRows(
                chunk, part, deletedRows, deletedRows == null ? 0 : deletedRows.cardinality()));
      }
      default -> throw createTagError(tag, "a chunk edit");
    };
  }

  private Answer readAnswer() throws IOException {
    MessageTag tag = readTag();
    return switch (tag) {
      case CURRENT -> new Answer.Current(readName(), input.readBoolean());
      case PENDING ->
          new Answer.Pending(readName(), input.readBoolean(), readList(this::readRegion));
      case SKIPPED -> Answer.Absent.SKIPPED;
      case UNAVAILABLE -> Answer.Absent.UNAVAILABLE;
      default -> throw createTagError(tag, "an answer");
    };
  }

  private ReplicaMessage.MissedScan readMiss() throws IOException {
    return new ReplicaMessage.MissedScan(
        readList(
            () ->
                new Constraint(
                    input.readInt(),
                    KeyRanges.createFromRanges(readLongs(), readLongs()),
                    (List<?>) BoxedValues.readValue(input))),
        readBits(),
        input.readLong(),
        input.readLong(),
        input.readDouble(),
        input.readDouble());
  }

  private CopySource.Scope readScope() throws IOException {
    return new CopySource.Scope(
        values.readTable(input), readOptional(() -> values.readPartitions(input)));
  }

  private Region readRegion() throws IOException {
    return new Region(
        input.readInt(),
        input.readLong(),
        input.readLong(),
        BoxedValues.readValue(input),
        input.readBoolean());
  }

  private VersionName readName() throws IOException {
    return new VersionName(input.readLong(), input.readLong());
  }

  private BitSet readBits() throws IOException {
    return BitSet.valueOf(readLongs());
  }

  private long[] readLongs() throws IOException {
    return Longs.toArray(readList(input::readLong));
  }

  private MessageTag readTag() throws IOException {
    int ordinal = input.readUnsignedByte();
    if (ordinal >= TAGS.size()) {
      throw new IOException("the message tag %d is unknown".formatted(ordinal));
    }
    return TAGS.get(ordinal);
  }

  private <T> @Nullable T readOptional(ElementReader<T> reader) throws IOException {
    return input.readBoolean() ? reader.readElement() : null;
  }

  private <T> List<T> readList(ElementReader<T> reader) throws IOException {
    List<T> elements = new ArrayList<>();
    for (long count = Integer.toUnsignedLong(input.readInt()); count > 0; count--) {
      elements.add(reader.readElement());
    }
    return elements;
  }

  private <T> Set<T> readSet(ElementReader<T> reader) throws IOException {
    return new LinkedHashSet<>(readList(reader));
  }

  private <K, V> Map<K, V> readMap(ElementReader<K> keyReader, ElementReader<V> valueReader)
      throws IOException {
    Map<K, V> map = new LinkedHashMap<>();
    readList(() -> Map.entry(keyReader.readElement(), valueReader.readElement()))
        .forEach(entry -> map.put(entry.getKey(), entry.getValue()));
    return map;
  }

  private static IOException createTagError(MessageTag tag, String expected) {
    return new IOException("expected %s, but the tag is %s".formatted(expected, tag));
  }
}

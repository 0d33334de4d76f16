package dev.shunter.segments.replication;

import com.google.common.primitives.Longs;
import dev.shunter.core.catalog.Table;
import dev.shunter.core.connector.CopySource;
import dev.shunter.core.connector.TableState;
import dev.shunter.segments.chunk.Constraint;
import dev.shunter.segments.chunk.KeyRanges;
import dev.shunter.segments.chunk.VisibleRows;
import dev.shunter.segments.table.Region;
import dev.shunter.segments.table.SegmentHeader;
import dev.shunter.segments.table.SegmentHits;
import dev.shunter.segments.table.VersionName;
import java.io.DataOutput;
import java.io.IOException;
import java.util.BitSet;
import java.util.Collection;
import java.util.Map;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Encodes the messages that a {@link MessageReader} decodes. Not thread-safe. */
public final class MessageWriter {
  private interface ElementWriter<T> {
    void writeElement(T element) throws IOException;
  }

  private final ValueCodec values;
  private final DataOutput output;
  private @Nullable Object previousLabel;

  public MessageWriter(ValueCodec values, DataOutput output) {
    this.values = values;
    this.output = output;
  }

  public void writeMessage(ReplicaMessage message) throws IOException {
    switch (message) {
      case ReplicaMessage.ReadIndex request -> {
        writeTag(MessageTag.READ_INDEX);
        output.writeLong(request.requestId());
        writeAll(request.scopeSets(), scopes -> writeAll(scopes, this::writeScope));
      }
      case ReplicaMessage.RightsCheck check -> {
        writeTag(MessageTag.RIGHTS_CHECK);
        output.writeLong(check.requestId());
        values.writeTable(check.table(), output);
        writeAll(check.parts(), part -> values.writePart(part, output));
      }
      case ReplicaMessage.RightsCancellation cancellation -> {
        writeTag(MessageTag.RIGHTS_CANCELLATION);
        output.writeLong(cancellation.requestId());
      }
      case ReplicaMessage.Demand demand -> {
        writeTag(MessageTag.DEMAND);
        values.writeTable(demand.table(), output);
        writeAll(demand.misses(), this::writeMiss);
        writeMap(demand.hitsBySegmentId(), output::writeLong, this::writeHits);
        output.writeBoolean(demand.isBarrierAvoided());
      }
    }
  }

  public void writeMessage(PublisherMessage message) throws IOException {
    switch (message) {
      case VersionDelta delta -> writeDelta(delta);
      case PublisherMessage.TableRemoval removal -> {
        writeTag(MessageTag.TABLE_REMOVAL);
        values.writeTable(removal.table(), output);
      }
      case PublisherMessage.Round round -> {
        writeTag(MessageTag.ROUND);
        output.writeLong(round.roundId());
        output.writeLong(round.lastRequestId());
        writeMap(round.answers(), this::writeScope, this::writeAnswer);
        output.writeBoolean(round.isLast());
      }
      case PublisherMessage.Refusal refusal -> {
        writeTag(MessageTag.REFUSAL);
        output.writeLong(refusal.requestId());
        writeAll(refusal.scopes(), this::writeScope);
      }
      case PublisherMessage.RightsResult result -> {
        writeTag(MessageTag.RIGHTS_RESULT);
        output.writeLong(result.requestId());
        output.writeBoolean(result.isReadable());
      }
    }
  }

  private void writeDelta(VersionDelta delta) throws IOException {
    previousLabel = null;
    writeTag(MessageTag.VERSION_DELTA);
    values.writeTable(delta.table(), output);
    writeOptional(delta.base(), this::writeName);
    writeName(delta.name());
    writeStateEdit(delta.table(), delta.state());
    writeAll(delta.addedSegments(), this::writeSegment);
    writeAll(delta.droppedSegmentIds(), output::writeLong);
    writeMap(
        delta.editsBySegmentId(), output::writeLong, edits -> writeAll(edits, this::writeEdit));
    writeAll(delta.changes().images(), this::writeLongs);
    output.writeBoolean(delta.changes().isNet());
    output.writeLong(delta.durations().statementNanos());
    output.writeLong(delta.durations().barrierNanos());
  }

  private void writeStateEdit(Table table, StateEdit edit) throws IOException {
    output.writeBoolean(edit instanceof StateEdit.Replacement);
    switch (edit) {
      case StateEdit.Replacement(TableState state) -> values.writeState(table, state, output);
      case StateEdit.PartChanges changes -> {
        writeAll(
            changes.labelsByAddedPart().entrySet(),
            entry -> {
              writeLabel(entry.getKey());
              writeLabel(entry.getValue());
            });
        writeAll(changes.removedParts(), part -> values.writePart(part, output));
      }
    }
  }

  /** Most labels equal their part, or the label of the previous chunk. */
  private void writeLabel(Object label) throws IOException {
    boolean isRepeated = label.equals(previousLabel);
    output.writeBoolean(isRepeated);
    if (!isRepeated) {
      values.writePart(label, output);
      previousLabel = label;
    }
  }

  private void writeSegment(SegmentHeader segment) throws IOException {
    output.writeLong(segment.id());
    writeRegion(segment.region());
    writeBits(segment.columns());
  }

  private void writeEdit(ChunkEdit edit) throws IOException {
    switch (edit) {
      case ChunkEdit.Keep keep -> {
        writeTag(MessageTag.KEEP);
        output.writeInt(keep.firstIndex());
        output.writeInt(keep.count());
      }
      case ChunkEdit.Mask mask -> {
        writeTag(MessageTag.MASK);
        output.writeInt(mask.index());
        writeBits(mask.deletedRows());
      }
      case ChunkEdit.Add(VisibleRows rows) -> {
        writeTag(MessageTag.ADD);
        values.writeChunk(rows.chunk(), output);
        writeOptional(rows.part(), this::writeLabel);
        writeOptional(rows.deletedRows(), this::writeBits);
      }
    }
  }

  private void writeAnswer(Answer answer) throws IOException {
    switch (answer) {
      case Answer.Current current -> {
        writeTag(MessageTag.CURRENT);
        writeName(current.version());
        output.writeBoolean(current.isJoint());
      }
      case Answer.Pending pending -> {
        writeTag(MessageTag.PENDING);
        writeName(pending.version());
        output.writeBoolean(pending.isJoint());
        writeAll(pending.pendingRanges(), this::writeRegion);
      }
      case Answer.Absent.SKIPPED -> writeTag(MessageTag.SKIPPED);
      case Answer.Absent.UNAVAILABLE -> writeTag(MessageTag.UNAVAILABLE);
    }
  }

  private void writeMiss(ReplicaMessage.MissedScan miss) throws IOException {
    writeAll(miss.constraints(), this::writeConstraint);
    writeBits(miss.columns());
    output.writeLong(miss.savedNanos());
    output.writeLong(miss.statementNanos());
    output.writeDouble(miss.tableRowCount());
    output.writeDouble(miss.weight());
  }

  private void writeHits(SegmentHits hits) throws IOException {
    output.writeLong(hits.savedNanos());
    output.writeDouble(hits.count());
  }

  private void writeConstraint(Constraint constraint) throws IOException {
    output.writeInt(constraint.columnIndex());
    KeyRanges keys = constraint.keys();
    writeLongs(IntStream.range(0, keys.getRangeCount()).mapToLong(keys::getLow).toArray());
    writeLongs(IntStream.range(0, keys.getRangeCount()).mapToLong(keys::getHigh).toArray());
    BoxedValues.writeValue(constraint.values(), output);
  }

  private void writeScope(CopySource.Scope scope) throws IOException {
    values.writeTable(scope.table(), output);
    writeOptional(scope.partitions(), partitions -> values.writePartitions(partitions, output));
  }

  private void writeRegion(Region region) throws IOException {
    output.writeInt(region.columnIndex());
    output.writeLong(region.low());
    output.writeLong(region.high());
    BoxedValues.writeValue(region.value(), output);
    output.writeBoolean(region.hasNulls());
  }

  private void writeName(VersionName name) throws IOException {
    output.writeLong(name.incarnation());
    output.writeLong(name.sequence());
  }

  private void writeBits(BitSet bits) throws IOException {
    writeLongs(bits.toLongArray());
  }

  private void writeLongs(long[] numbers) throws IOException {
    writeAll(Longs.asList(numbers), output::writeLong);
  }

  private void writeTag(MessageTag tag) throws IOException {
    output.writeByte(tag.ordinal());
  }

  private <T> void writeOptional(@Nullable T element, ElementWriter<T> writer) throws IOException {
    output.writeBoolean(element != null);
    if (element != null) {
      writer.writeElement(element);
    }
  }

  private <T> void writeAll(Collection<T> elements, ElementWriter<T> writer) throws IOException {
    output.writeInt(elements.size());
    for (T element : elements) {
      writer.writeElement(element);
    }
  }

  private <K, V> void writeMap(
      Map<K, V> map, ElementWriter<K> keyWriter, ElementWriter<V> valueWriter) throws IOException {
    writeAll(
        map.entrySet(),
        entry -> {
          keyWriter.writeElement(entry.getKey());
          valueWriter.writeElement(entry.getValue());
        });
  }
}

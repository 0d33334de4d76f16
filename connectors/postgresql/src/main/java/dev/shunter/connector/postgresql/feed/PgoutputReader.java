package dev.shunter.connector.postgresql.feed;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.LongPredicate;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Assembles the messages of pgoutput's protocol 2 into transactions. The server streams a large
 * transaction before its commit, instead of spilling it to disk; only its relations are recorded.
 * Not thread-safe.
 */
final class PgoutputReader {
  private static final int WAL_DATA_HEADER_BYTE_COUNT = 3 * Long.BYTES;

  /** A running transaction, whose Relation messages take effect for others at its commit. */
  private record StreamedTransaction(
      Transaction transaction, Map<Long, List<String>> columnNames) {}

  private final TransactionLog log;
  private final LongPredicate isTrackedRelation;
  private final LongSupplier recentXid;
  private final Map<Long, List<String>> columnNamesByRelation = new HashMap<>();
  private final Map<Integer, StreamedTransaction> streamedTransactions = new HashMap<>();
  private @Nullable StreamedTransaction currentStreamed;
  private Transaction current = new Transaction(0, 0);

  /** {@code recentXid} supplies the high bits of the 32-bit ids in messages. */
  PgoutputReader(TransactionLog log, LongPredicate isTrackedRelation, LongSupplier recentXid) {
    this.log = log;
    this.isTrackedRelation = isTrackedRelation;
    this.recentXid = recentXid;
  }

  /** Reads a keepalive or a message with WAL data. */
  void readMessage(ByteBuffer message) {
    if (message.get() == 'k') {
      log.advanceLsn(message.getLong());
      return;
    }
    byte type = skipBytes(message, WAL_DATA_HEADER_BYTE_COUNT).get();
    if (currentStreamed != null && "RIUDT".indexOf(type) >= 0) {
      skipBytes(message, Integer.BYTES);
    }
    switch (type) {
      case 'B' -> current = createTransaction(skipBytes(message, 2 * Long.BYTES).getInt());
      case 'C' -> commitTransaction(current, message);
      case 'R' -> readRelation(message);
      case 'I', 'U', 'D' -> readRow(type == 'I', message);
      case 'T' -> {
        int relationCount = message.getInt();
        skipBytes(message, 1);
        for (int index = 0; index < relationCount; index++) {
          current.incompleteRelationOids.add(readOid(message));
        }
      }
      case 'S' -> {
        currentStreamed =
            streamedTransactions.computeIfAbsent(
                message.getInt(),
                xid -> new StreamedTransaction(createTransaction(xid), new HashMap<>()));
        current = currentStreamed.transaction;
      }
      case 'E' -> currentStreamed = null;
      case 'c' -> {
        StreamedTransaction streamed =
            Objects.requireNonNull(streamedTransactions.remove(message.getInt()));
        columnNamesByRelation.putAll(streamed.columnNames);
        commitTransaction(streamed.transaction, message);
      }
      case 'A' -> {
        int xid = message.getInt();
        if (xid == message.getInt()) {
          streamedTransactions.remove(xid);
        }
      }
      default -> {}
    }
  }

  private Transaction createTransaction(int xid) {
    long reference = recentXid.getAsLong();
    int distance = xid - (int) reference;
    return new Transaction(reference + distance, log.getTransactionByteLimit());
  }

  private void commitTransaction(Transaction transaction, ByteBuffer message) {
    transaction.commitLsn = skipBytes(message, 1 + Long.BYTES).getLong();
    transaction.commitNanos = System.nanoTime();
    log.addTransaction(transaction);
  }

  private void readRow(boolean isInsert, ByteBuffer message) {
    long oid = readOid(message);
    if (currentStreamed == null
        && isTrackedRelation.test(oid)
        && columnNamesByRelation.get(oid) instanceof List<String> columnNames) {
      current.addChange(oid, isInsert, columnNames, message);
    } else {
      current.incompleteRelationOids.add(oid);
    }
  }

  private void readRelation(ByteBuffer message) {
    long oid = readOid(message);
    // The schema, the name and the replica identity.
    readString(message);
    readString(message);
    int columnCount = skipBytes(message, 1).getShort();
    List<String> names = new ArrayList<>(columnCount);
    for (int index = 0; index < columnCount; index++) {
      names.add(readString(skipBytes(message, 1)));
      skipBytes(message, 2 * Integer.BYTES);
    }
    (currentStreamed == null ? columnNamesByRelation : currentStreamed.columnNames).put(oid, names);
  }

  private static long readOid(ByteBuffer message) {
    return Integer.toUnsignedLong(message.getInt());
  }

  private static String readString(ByteBuffer message) {
    int start = message.position();
    int length = 0;
    while (message.get() != 0) {
      length++;
    }
    return UTF_8.decode(message.slice(start, length)).toString();
  }

  private static ByteBuffer skipBytes(ByteBuffer message, int byteCount) {
    return message.position(message.position() + byteCount);
  }
}

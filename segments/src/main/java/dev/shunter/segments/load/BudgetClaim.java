package dev.shunter.segments.load;

import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;

/**
 * What one backend's copies take of each planner's budget, and what any part of the budget would be
 * worth to them. Its publisher sends it to all planners.
 *
 * @param byteLimit the backend's own limit
 * @param byteCount what is held, and what running loads will add
 * @param tableByteCount what all tables in demand would take if they were held whole
 * @param isDiscounted whether the demand of the publisher's warm-up has been discounted
 */
public record BudgetClaim(
    String backend,
    long byteLimit,
    long byteCount,
    long heapByteCount,
    long tableByteCount,
    boolean isDiscounted,
    List<TableBids> tables) {
  /**
   * The bids of one table.
   *
   * @param missedNanos as in {@link Selection.Group}
   */
  public record TableBids(String table, double missedNanos, List<Bid> bids) {}

  /** A whole table, or ranges of similar benefit per byte. */
  public record Bid(boolean isWholeTable, boolean isHeld, long byteCount, double benefitNanos) {}

  public void writeTo(DataOutput output) throws IOException {
    output.writeUTF(backend);
    output.writeLong(byteLimit);
    output.writeLong(byteCount);
    output.writeLong(heapByteCount);
    output.writeLong(tableByteCount);
    output.writeBoolean(isDiscounted);
    output.writeInt(tables.size());
    for (TableBids table : tables) {
      output.writeUTF(table.table);
      output.writeDouble(table.missedNanos);
      output.writeInt(table.bids.size());
      for (Bid bid : table.bids) {
        output.writeBoolean(bid.isWholeTable);
        output.writeBoolean(bid.isHeld);
        output.writeLong(bid.byteCount);
        output.writeDouble(bid.benefitNanos);
      }
    }
  }

  public static BudgetClaim readFrom(DataInput input) throws IOException {
    return new BudgetClaim(
        input.readUTF(),
        input.readLong(),
        input.readLong(),
        input.readLong(),
        input.readLong(),
        input.readBoolean(),
        readTables(input));
  }

  private static List<TableBids> readTables(DataInput input) throws IOException {
    List<TableBids> tables = new ArrayList<>();
    for (int count = input.readInt(); count > 0; count--) {
      tables.add(new TableBids(input.readUTF(), input.readDouble(), readBids(input)));
    }
    return tables;
  }

  private static List<Bid> readBids(DataInput input) throws IOException {
    List<Bid> bids = new ArrayList<>();
    for (int count = input.readInt(); count > 0; count--) {
      bids.add(
          new Bid(input.readBoolean(), input.readBoolean(), input.readLong(), input.readDouble()));
    }
    return bids;
  }
}

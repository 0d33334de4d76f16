package dev.shunter.sandbox.profile;

import dev.shunter.sandbox.profile.StatementRecord.Outcome;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/** Records the statements of a stand-in, for checkers that must not trust the planners. */
public final class Accounting {
  private static final int RETAINED_RECORD_COUNT = 1 << 20;
  private static final int PAGE_RECORD_COUNT = 10_000;

  private final StatementRecord[] records = new StatementRecord[RETAINED_RECORD_COUNT];
  private final Set<Entry> activeEntries = new HashSet<>();
  private long statementCount;
  private long totalBusyMicros;
  private long totalRowCount;

  /** An unfinished statement. */
  public final class Entry {
    private final String text;
    private final long timeoutMillis;
    private final long arrivalMicros = readClock();
    private long startMicros;

    private Entry(String text, long timeoutMillis) {
      this.text = text;
      this.timeoutMillis = timeoutMillis;
    }

    /** Notes that the statement has acquired a worker. */
    public void markStarted() {
      startMicros = readClock();
    }

    public void markFinished(Outcome outcome, double modelledMicros, long rowCount) {
      long endMicros = readClock();
      synchronized (Accounting.this) {
        StatementRecord record =
            new StatementRecord(
                ++statementCount,
                arrivalMicros,
                startMicros == 0 ? endMicros : startMicros,
                endMicros,
                (long) modelledMicros,
                rowCount,
                timeoutMillis,
                outcome,
                text);
        records[(int) (statementCount % RETAINED_RECORD_COUNT)] = record;
        totalBusyMicros += record.getBusyMicros();
        totalRowCount += rowCount;
        activeEntries.remove(this);
      }
    }
  }

  public synchronized Entry addStatement(String text, long timeoutMillis) {
    Entry entry = new Entry(text, timeoutMillis);
    activeEntries.add(entry);
    return entry;
  }

  synchronized StandinActivity getActivity() {
    return new StandinActivity(
        activeEntries.stream().map(entry -> entry.text).toList(),
        activeEntries.stream().map(entry -> entry.timeoutMillis).toList(),
        statementCount,
        totalBusyMicros,
        totalRowCount);
  }

  /** Returns the next page of retained records after {@code afterSequence}. */
  synchronized List<StatementRecord> getRecords(long afterSequence) {
    List<StatementRecord> page = new ArrayList<>();
    long sequence = Math.max(Math.max(0, afterSequence), statementCount - RETAINED_RECORD_COUNT);
    while (++sequence <= statementCount && page.size() < PAGE_RECORD_COUNT) {
      page.add(records[(int) (sequence % RETAINED_RECORD_COUNT)]);
    }
    return page;
  }

  private static long readClock() {
    return ChronoUnit.MICROS.between(Instant.EPOCH, Instant.now());
  }
}

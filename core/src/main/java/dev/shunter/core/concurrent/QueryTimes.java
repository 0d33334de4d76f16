package dev.shunter.core.concurrent;

import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Divides the time since a statement's arrival into parts whose sum is that time. An instant
 * belongs to the open waits for backends, in equal shares, and without one to the current phase. A
 * wait in a backend's queue counts only while no other wait is open. Thread-safe.
 */
public final class QueryTimes {
  /** What a statement does or waits for, in the usual order. */
  public enum Activity {
    ADMISSION,
    /** Reading, analyzing and planning the statement. */
    PLANNING,
    /** The round that confirms the rights. */
    MAJORITY,
    READ_INDEX,
    PENDING_RANGE,
    BACKEND_QUEUE,
    CONNECTION,
    STATEMENT,
    CPU_QUEUE,
    EXECUTION,
    /** The round after the last read, which stores the observation. */
    COMMIT;

    private final String label = name().toLowerCase(Locale.ROOT);
  }

  /** {@code backend} is null for a phase. */
  public record Part(Activity activity, @Nullable String backend, long nanos) {
    /** Returns a name such as {@code planning} or {@code read_index:sales}. */
    public String getLabel() {
      return backend == null ? activity.label : activity.label + ":" + backend;
    }
  }

  /** One task's waits for one backend, until it is closed. */
  public final class Wait implements AutoCloseable {
    private final String backend;
    private @Nullable Account account;
    private boolean isClosed;

    private Wait(String backend) {
      this.backend = backend;
    }

    /** Changes what the task waits for; null while it computes. */
    public void setActivity(@Nullable Activity activity) {
      synchronized (QueryTimes.this) {
        advanceTime();
        if (account != null) {
          account.waitCount--;
        }
        account = activity == null || isClosed ? null : getAccount(activity, backend);
        if (account != null) {
          account.waitCount++;
        }
      }
    }

    /** Runs {@code action}, in which {@link #startConnecting} changes this wait. */
    public void runAsCurrent(Runnable action) {
      ScopedValue.where(CURRENT_WAIT, this).run(action);
    }

    private Interlude startInterlude(Activity activity) {
      synchronized (QueryTimes.this) {
        Activity previous = account == null ? null : account.activity;
        setActivity(activity);
        return () -> setActivity(previous);
      }
    }

    @Override
    public void close() {
      synchronized (QueryTimes.this) {
        isClosed = true;
        setActivity(null);
      }
    }
  }

  /** Ends a change of a wait's activity. */
  public interface Interlude extends AutoCloseable {
    @Override
    void close();
  }

  private static final class Account {
    final Activity activity;
    final @Nullable String backend;
    int waitCount;
    long nanos;

    Account(Activity activity, @Nullable String backend) {
      this.activity = activity;
      this.backend = backend;
    }
  }

  private static final ScopedValue<Wait> CURRENT_WAIT = ScopedValue.newInstance();

  private final LongSupplier clock;
  private final List<Account> accounts = new ArrayList<>();
  private Account phase;
  private long updateNanos;

  /** Creates the times of work that answers no client. */
  public QueryTimes() {
    this(System::nanoTime, System.nanoTime());
  }

  /** Starts in the phase {@link Activity#PLANNING}, at {@code arrivalNanos} of {@code clock}. */
  public QueryTimes(LongSupplier clock, long arrivalNanos) {
    this.clock = clock;
    updateNanos = arrivalNanos;
    phase = getAccount(Activity.PLANNING, null);
  }

  /**
   * Counts the time until the result is closed as {@link Activity#CONNECTION}, if this thread runs
   * a statement.
   */
  public static Interlude startConnecting() {
    return CURRENT_WAIT.isBound()
        ? CURRENT_WAIT.get().startInterlude(Activity.CONNECTION)
        : () -> {};
  }

  public synchronized void startPhase(Activity activity) {
    advanceTime();
    phase = getAccount(activity, null);
  }

  public synchronized Activity getPhase() {
    return phase.activity;
  }

  public Wait startWait(Activity activity, String backend) {
    Wait wait = new Wait(backend);
    wait.setActivity(activity);
    return wait;
  }

  /** Moves up to {@code nanos} of the execution so far to {@link Activity#CPU_QUEUE}. */
  public synchronized void addCpuDelay(long nanos) {
    if (nanos > 0) {
      advanceTime();
      Account execution = getAccount(Activity.EXECUTION, null);
      long movedNanos = Math.min(nanos, execution.nanos);
      execution.nanos -= movedNanos;
      getAccount(Activity.CPU_QUEUE, null).nanos += movedNanos;
    }
  }

  /** Returns the time so far in {@code activity}, summed over the backends. */
  public synchronized long getNanos(Activity activity) {
    advanceTime();
    long nanos = 0;
    for (Account account : accounts) {
      nanos += account.activity == activity ? account.nanos : 0;
    }
    return nanos;
  }

  /** Lists the parts so far, in the order of their activities. */
  public List<Part> listParts() {
    return listParts(false);
  }

  /** Lists the parts with an open wait. */
  public List<Part> listOpenWaits() {
    return listParts(true);
  }

  private synchronized List<Part> listParts(boolean requiresOpenWait) {
    advanceTime();
    List<Part> parts = new ArrayList<>(accounts.size());
    for (Account account : accounts) {
      if (requiresOpenWait ? account.waitCount > 0 : account.nanos > 0) {
        parts.add(new Part(account.activity, account.backend, account.nanos));
      }
    }
    return parts;
  }

  private Account getAccount(Activity activity, @Nullable String backend) {
    int index = 0;
    for (; index < accounts.size(); index++) {
      Account account = accounts.get(index);
      if (account.activity == activity && Objects.equals(account.backend, backend)) {
        return account;
      }
      if (account.activity.compareTo(activity) > 0) {
        break;
      }
    }
    accounts.add(index, new Account(activity, backend));
    return accounts.get(index);
  }

  private void advanceTime() {
    long nanos = clock.getAsLong() - updateNanos;
    updateNanos += nanos;
    if (!tryDivideTime(nanos, false) && !tryDivideTime(nanos, true)) {
      phase.nanos += nanos;
    }
  }

  /** Returns false if no wait of the selected kind is open. */
  private boolean tryDivideTime(long nanos, boolean selectsQueues) {
    int count = 0;
    for (Account account : accounts) {
      count += isSelected(account, selectsQueues) ? 1 : 0;
    }
    long remainingNanos = nanos;
    for (int index = 0, remainingCount = count; remainingCount > 0; index++) {
      if (isSelected(accounts.get(index), selectsQueues)) {
        long shareNanos = remainingNanos / remainingCount--;
        accounts.get(index).nanos += shareNanos;
        remainingNanos -= shareNanos;
      }
    }
    return count > 0;
  }

  private static boolean isSelected(Account account, boolean selectsQueues) {
    return account.waitCount > 0 && (account.activity == Activity.BACKEND_QUEUE) == selectsQueues;
  }
}

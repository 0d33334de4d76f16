package dev.shunter.connector.lake;

import dev.shunter.connector.lake.parquet.FooterCache;
import dev.shunter.connector.lake.parquet.MemoryCharge;
import dev.shunter.connector.lake.parquet.ParquetFile;
import dev.shunter.connector.lake.store.ReadScope;
import dev.shunter.connector.lake.store.StoredObject;
import dev.shunter.connector.lake.table.DataFile;
import dev.shunter.core.concurrent.WorkMeter;
import dev.shunter.core.connector.BackendOverloadedException;
import dev.shunter.core.connector.FragmentArguments;
import dev.shunter.core.connector.SpareConnections;
import dev.shunter.core.error.SqlException;
import dev.shunter.core.error.SqlState;
import dev.shunter.core.expression.Column;
import dev.shunter.core.expression.Expression;
import dev.shunter.core.expression.evaluator.ExpressionCompiler;
import dev.shunter.core.function.EvaluationContext;
import dev.shunter.core.plan.PlanNode.Limit;
import dev.shunter.core.vector.Batch;
import dev.shunter.core.vector.BatchSink;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.IntConsumer;
import java.util.function.Predicate;
import java.util.stream.IntStream;

/** One execution of a fragment: prunes row groups, then reads the rest. */
final class TableScan {
  /**
   * Row groups are read with one request up to this size, since a request costs as much as 1 MB.
   */
  private static final long MAXIMUM_TASK_BYTE_COUNT = 4 << 20;

  private static final int MAXIMUM_THREAD_COUNT = 16;

  /** Files are planned up to this size of their footers and row bitmaps, and then read. */
  private static final long WINDOW_BYTE_COUNT = Runtime.getRuntime().maxMemory() / 128;

  private record ReadTask(DataFile file, FileScan fileScan, List<FileScan.Selection> selections) {}

  private final LakeResources resources;
  private final LakeFragment fragment;
  private final ZoneTest zoneTest;
  private final List<Column> filterColumns;
  private final EvaluationContext context;
  private final int threadCount;
  private final SpareConnections spareConnections;
  private final FooterCache footers;
  private final ReadScope scope;
  private final BatchSink sink;
  private final long startNanos = System.nanoTime();
  private Map<StoredObject, LakeSplit.Part> parts = Map.of();
  private volatile boolean hasReadFile;
  private long remainingOffset;
  private long remainingRowCount = Long.MAX_VALUE;

  TableScan(
      LakeResources resources,
      LakeFragment fragment,
      FragmentArguments arguments,
      SpareConnections spareConnections,
      ReadScope scope,
      BatchSink sink) {
    this.resources = resources;
    this.fragment = fragment;
    zoneTest = fragment.getPredicate().createZoneTest(arguments.context());
    filterColumns =
        fragment.getPredicate().getConjuncts().stream()
            .flatMap(conjunct -> conjunct.inputs().stream())
            .distinct()
            .toList();
    this.spareConnections = spareConnections;
    footers = resources.footers();
    this.scope = scope;
    this.sink = sink;
    context = arguments.context();
    threadCount = arguments.splitCount();
  }

  ZoneTest getZoneTest() {
    return zoneTest;
  }

  /** Omits the files whose cached ranges or cached footer exclude every row. */
  List<DataFile> selectMatchingFiles(List<DataFile> candidates) {
    List<DataFile> files =
        candidates.stream()
            .filter(this::canRangesMatch)
            .filter(
                file ->
                    !footers.containsFile(file.object())
                        || canFooterMatch(file, openFile(file, scope)))
            .toList();
    if (files.isEmpty()) {
      requireRightToRandomFile(candidates);
    }
    return files;
  }

  private boolean canRangesMatch(DataFile file) {
    return resources.fileRanges().canMatch(fragment, file, filterColumns, zoneTest);
  }

  private boolean canFooterMatch(DataFile file, FileScan fileScan) {
    boolean canMatch = fileScan.canMatch(zoneTest);
    if (!canMatch) {
      resources.fileRanges().addRanges(fragment, file, filterColumns, fileScan);
    }
    return canMatch;
  }

  /** Cached metadata must not answer a whole statement after the right to the table is revoked. */
  private void requireRightToRandomFile(List<DataFile> files) {
    if (!files.isEmpty()) {
      requireReadRight(files.get(ThreadLocalRandom.current().nextInt(files.size())), scope);
    }
  }

  private void requireReadRight(DataFile file, ReadScope readScope) {
    if (footers.canOutliveRight(file.object())
        && !resources.fileRights().canReadFile(new FilePart(file), startNanos, readScope)) {
      removeMetadata(file);
      // The new request for the footer reports the store's reason.
      ParquetFile _ = footers.getFile(file.object(), readScope);
    }
  }

  private void runRead(DataFile file, Runnable read) {
    try {
      read.run();
    } catch (SqlException e) {
      if (e.getState() == SqlState.INSUFFICIENT_PRIVILEGE) {
        removeMetadata(file);
      }
      throw e;
    }
  }

  /** Discards the footer and ranges of a denied file, so that they prune no later statement. */
  private void removeMetadata(DataFile file) {
    footers.removeFile(file.object());
    resources.fileRanges().removeFile(file.object());
  }

  /** Reads, of each of {@code files}, only the row groups of its part. */
  void scanParts(List<DataFile> files, Map<StoredObject, LakeSplit.Part> partsByObject) {
    parts = partsByObject;
    scanFiles(files);
  }

  void scanFiles(List<DataFile> candidates) {
    List<DataFile> files = candidates.stream().filter(this::canRangesMatch).toList();
    if (fragment.getLimit() instanceof Limit limit) {
      scanWithLimit(files, limit);
    } else {
      try (ReadScope statementScope = scope.createChild()) {
        AtomicInteger nextFileIndex = new AtomicInteger();
        while (nextFileIndex.get() < files.size()) {
          scanWindow(files, nextFileIndex, statementScope);
        }
      }
    }
    if (!hasReadFile && remainingRowCount > 0) {
      requireRightToRandomFile(candidates);
    }
  }

  /** Plans and reads the next of {@code files}, and advances {@code nextFileIndex} past them. */
  private void scanWindow(List<DataFile> files, AtomicInteger nextFileIndex, ReadScope readScope) {
    Map<Integer, List<ReadTask>> tasksByFileIndex = new ConcurrentSkipListMap<>();
    AtomicLong planByteCount = new AtomicLong();
    IntConsumer planner =
        _ -> {
          while (planByteCount.get() < WINDOW_BYTE_COUNT) {
            int index = nextFileIndex.getAndIncrement();
            if (index >= files.size()) {
              return;
            }
            List<ReadTask> tasks = planTasks(files.get(index), readScope);
            if (!tasks.isEmpty()) {
              tasksByFileIndex.put(index, tasks);
              planByteCount.addAndGet(
                  tasks
                      .getFirst()
                      .fileScan()
                      .estimatePlanByteCount(
                          tasks.stream().flatMap(task -> task.selections().stream()).toList()));
            }
          }
        };
    List<DataFile> remainingFiles = files.subList(nextFileIndex.get(), files.size());
    if (remainingFiles.stream().allMatch(file -> footers.containsFile(file.object()))) {
      planner.accept(0);
    } else {
      runTasks(
          Math.min(remainingFiles.size(), Math.max(threadCount, MAXIMUM_THREAD_COUNT)),
          Integer.MAX_VALUE,
          readScope,
          planner);
    }
    List<ReadTask> tasks = tasksByFileIndex.values().stream().flatMap(List::stream).toList();
    long readerByteCount =
        tasks.stream()
            .mapToLong(
                task -> task.fileScan().estimateReaderByteCount(task.selections().getFirst()))
            .reduce(1, Math::max);
    try (MemoryCharge memory = new MemoryCharge()) {
      memory.addBytes(planByteCount.get());
      runTasks(
          tasks.size(),
          Math.clamp(FileScan.CONCURRENT_READER_BYTE_COUNT / readerByteCount, 1, Integer.MAX_VALUE),
          readScope,
          index -> readTask(tasks.get(index), readScope, this::emitBatch));
    }
  }

  /** The planner does not know the number of requests, so they borrow connections. */
  private void runTasks(int taskCount, int threadLimit, ReadScope readScope, IntConsumer task) {
    int missingCount =
        Math.min(Math.min(MAXIMUM_THREAD_COUNT, threadLimit), taskCount) - threadCount;
    if (missingCount > 0) {
      spareConnections.borrowConnections(
          missingCount, count -> readScope.runTasks(taskCount, threadCount + count, task));
    } else {
      readScope.runTasks(taskCount, Math.min(threadCount, threadLimit), task);
    }
  }

  private void readTask(ReadTask task, ReadScope readScope, Predicate<Batch> consumer) {
    checkProgress(readScope);
    hasReadFile = true;
    // The footer alone gives the rows of a scan without stored columns.
    if (task.selections().getFirst().byteCount() == 0) {
      requireReadRight(task.file(), readScope);
    }
    runRead(task.file(), () -> task.fileScan().readSelections(task.selections(), consumer));
  }

  private void checkProgress(ReadScope readScope) {
    readScope.throwIfAborted();
    if (readScope.isDelayed()) {
      throw new BackendOverloadedException(
          resources.backendName(),
          "the reads of \"" + fragment.getHandle().prefix() + "\" are queued in the store");
    }
  }

  private void scanWithLimit(List<DataFile> files, Limit limit) {
    remainingOffset =
        evaluateRowCount(
            limit.offset(), 0, "OFFSET", SqlState.INVALID_ROW_COUNT_IN_RESULT_OFFSET_CLAUSE);
    remainingRowCount =
        evaluateRowCount(
            limit.count(), Long.MAX_VALUE, "LIMIT", SqlState.INVALID_ROW_COUNT_IN_LIMIT_CLAUSE);
    for (int index = 0; index < files.size() && remainingRowCount > 0; index++) {
      for (ReadTask task : planTasks(files.get(index), scope)) {
        if (remainingRowCount > 0) {
          readTask(task, scope, this::emitLimitedBatch);
        }
      }
    }
  }

  private long evaluateRowCount(
      Expression expression, long defaultValue, String clause, SqlState state) {
    long rowCount =
        ExpressionCompiler.evaluateConstant(expression, context) instanceof Long value
            ? value
            : defaultValue;
    if (rowCount < 0) {
      throw new SqlException(state, clause + " must not be negative");
    }
    return rowCount;
  }

  private FileScan openFile(DataFile file, ReadScope readScope) {
    return new FileScan(
        resources, fragment, file, footers.pinFile(file.object(), readScope), context, readScope);
  }

  private List<ReadTask> planTasks(DataFile file, ReadScope readScope) {
    checkProgress(readScope);
    FileScan fileScan = openFile(file, readScope);
    if (!canFooterMatch(file, fileScan)) {
      return List.of();
    }
    LakeSplit.Part part = parts.get(file.object());
    List<ReadTask> tasks = new ArrayList<>();
    long taskByteCount = 0;
    List<FileScan.Selection> selections = new ArrayList<>();
    runRead(file, () -> selections.addAll(fileScan.selectRowGroups(zoneTest)));
    for (FileScan.Selection selection : selections) {
      if (part != null
          && !part.hasRowGroup(selection.rowGroupIndex(), fileScan.getRowGroupCount())) {
        continue;
      }
      if (tasks.isEmpty() || taskByteCount + selection.byteCount() > MAXIMUM_TASK_BYTE_COUNT) {
        tasks.add(new ReadTask(file, fileScan, new ArrayList<>()));
        taskByteCount = 0;
      }
      tasks.getLast().selections().add(selection);
      taskByteCount += selection.byteCount();
    }
    return tasks;
  }

  private boolean emitBatch(Batch input) {
    Batch output =
        WorkMeter.getCurrent().runComputation(() -> fragment.projectBatch(input, context));
    synchronized (this) {
      sink.accept(output);
    }
    return true;
  }

  private boolean emitLimitedBatch(Batch input) {
    int skippedCount = (int) Math.min(remainingOffset, input.rowCount());
    int keptCount = (int) Math.min(remainingRowCount, input.rowCount() - skippedCount);
    remainingOffset -= skippedCount;
    remainingRowCount -= keptCount;
    if (keptCount > 0) {
      emitBatch(
          input.gather(
              IntStream.range(skippedCount, skippedCount + keptCount).toArray(), keptCount));
    }
    return remainingRowCount > 0;
  }
}

package dev.shunter.connector.mongodb;

import dev.shunter.connector.mongodb.pipeline.Command;
import dev.shunter.connector.mongodb.pipeline.Command.Aggregation;
import dev.shunter.connector.mongodb.pipeline.CommandRunner;
import dev.shunter.connector.mongodb.pipeline.GroupMerge;
import dev.shunter.connector.mongodb.pipeline.MongoFragment;
import dev.shunter.core.concurrent.ParallelTasks;
import dev.shunter.core.connector.FragmentArguments;
import dev.shunter.core.vector.Batch;
import dev.shunter.core.vector.BatchSink;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Function;
import org.bson.RawBsonDocument;
import org.jspecify.annotations.Nullable;

/** Reads a fragment as concurrent parts. The first failure cancels the other parts. */
final class ParallelRead {
  private final MongoFragment fragment;
  private final FragmentArguments arguments;
  private final Function<Consumer<MongoStatement>, CommandRunner> runnerFactory;
  private final Consumer<RawBsonDocument> unknownFieldConsumer;
  private final BatchSink sink;
  private @Nullable RuntimeException sinkFailure;

  /** {@code runnerFactory} creates a runner that shows each statement to an observer. */
  ParallelRead(
      MongoFragment fragment,
      FragmentArguments arguments,
      Function<Consumer<MongoStatement>, CommandRunner> runnerFactory,
      Consumer<RawBsonDocument> unknownFieldConsumer,
      BatchSink sink) {
    this.fragment = fragment;
    this.arguments = arguments;
    this.runnerFactory = runnerFactory;
    this.unknownFieldConsumer = unknownFieldConsumer;
    this.sink = sink;
  }

  /** Produces the rows of the fragment's {@code commands}. Several commands are the parts. */
  void readRows(List<Command> commands) {
    Command command = commands.getFirst();
    CommandRunner runner = runnerFactory.apply(_ -> {});
    List<Command> parts = commands.size() > 1 ? commands : fragment.splitCommand(arguments, runner);
    if (parts.size() == 1) {
      fragment.readRows(command, arguments, runner, unknownFieldConsumer, sink);
    } else if (fragment.needsGroupMerge()) {
      fragment.readRows(
          groupParts((Aggregation) command, parts), arguments, runner, unknownFieldConsumer, sink);
    } else {
      runParts(
          parts,
          (part, partRunner) ->
              fragment.readRows(
                  part, arguments, partRunner, unknownFieldConsumer, this::emitBatch));
    }
  }

  /** Returns the command that merges the parts' groups, or {@code whole} if they are too many. */
  private Command groupParts(Aggregation whole, List<Command> parts) {
    GroupMerge merge = new GroupMerge(whole);
    try {
      runParts(
          parts,
          (part, runner) ->
              runner.runCommand(
                  GroupMerge.createPartialCommand((Aggregation) part), merge::addGroup));
      return merge.createMergingCommand();
    } catch (GroupMerge.OverflowException _) {
      return whole;
    }
  }

  private void runParts(List<Command> parts, BiConsumer<Command, CommandRunner> reader) {
    CompletableFuture<Boolean> failure = new CompletableFuture<>();
    CommandRunner runner = runnerFactory.apply(statement -> failure.thenRun(statement::cancel));
    ParallelTasks.runTasks(
        parts.size(),
        arguments.splitCount(),
        () -> failure.complete(true),
        index -> reader.accept(parts.get(index), runner));
  }

  private synchronized void emitBatch(Batch batch) {
    if (sinkFailure != null) {
      throw sinkFailure;
    }
    try {
      sink.accept(batch);
    } catch (RuntimeException exception) {
      sinkFailure = exception;
      throw exception;
    }
  }
}

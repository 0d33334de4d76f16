package dev.shunter.sandbox.engine;

import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.SymbolLookup;
import java.lang.foreign.ValueLayout;
import java.lang.invoke.MethodHandle;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;

/** Runs clickhouse-local from chDB's library. Takes the library's path and then its options. */
public final class ClickHouseMain {
  private static final int O_WRONLY = 1;
  private static final int STDIN_FILENO = 0;

  private ClickHouseMain() {}

  public static void main(String[] arguments) throws Throwable {
    // Only in interactive mode does clickhouse-local 26.7 survive an error of a connection.
    redirectInputToTerminal();
    runClickHouse(arguments, "--interactive");
  }

  /** Runs the library in the first of {@code arguments} with the others, and {@code options}. */
  public static void runClickHouse(String[] arguments, String... options) throws Throwable {
    Arena arena = Arena.global();
    SymbolLookup library = SymbolLookup.libraryLookup(Path.of(arguments[0]), arena);
    MethodHandle runCommandLine =
        Linker.nativeLinker()
            .downcallHandle(
                library.findOrThrow("chdb_query_cmdline"),
                FunctionDescriptor.of(
                    ValueLayout.ADDRESS, ValueLayout.JAVA_INT, ValueLayout.ADDRESS));
    MethodHandle getError =
        Linker.nativeLinker()
            .downcallHandle(
                library.findOrThrow("chdb_result_error"),
                FunctionDescriptor.of(ValueLayout.ADDRESS, ValueLayout.ADDRESS));
    List<String> commandLine = new ArrayList<>(List.of("clickhouse"));
    commandLine.addAll(List.of(options));
    commandLine.addAll(List.of(arguments).subList(1, arguments.length));
    MemorySegment argumentVector = arena.allocate(ValueLayout.ADDRESS, commandLine.size() + 1L);
    for (int index = 0; index < commandLine.size(); index++) {
      argumentVector.setAtIndex(
          ValueLayout.ADDRESS, index, arena.allocateFrom(commandLine.get(index)));
    }
    MemorySegment result =
        (MemorySegment) runCommandLine.invokeExact(commandLine.size(), argumentVector);
    MemorySegment error = (MemorySegment) getError.invokeExact(result);
    if (!error.equals(MemorySegment.NULL)) {
      throw new IllegalStateException(error.reinterpret(Integer.MAX_VALUE).getString(0));
    }
  }

  /** The terminal is not readable, so that the process exits if its queries fail. */
  private static void redirectInputToTerminal() throws Throwable {
    int terminal =
        (int) findIntFunction("posix_openpt", ValueLayout.JAVA_INT).invokeExact(O_WRONLY);
    MethodHandle duplicate = findIntFunction("dup2", ValueLayout.JAVA_INT, ValueLayout.JAVA_INT);
    if ((int) duplicate.invokeExact(terminal, STDIN_FILENO) < 0) {
      throw new IOException("could not open a pseudoterminal as the standard input");
    }
  }

  private static MethodHandle findIntFunction(String name, ValueLayout... parameters) {
    Linker linker = Linker.nativeLinker();
    return linker.downcallHandle(
        linker.defaultLookup().findOrThrow(name),
        FunctionDescriptor.of(ValueLayout.JAVA_INT, parameters));
  }
}

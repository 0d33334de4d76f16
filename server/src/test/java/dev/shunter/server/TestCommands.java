package dev.shunter.server;

import java.io.ByteArrayInputStream;
import java.io.InputStream;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.charset.StandardCharsets;
import java.util.List;

/** Runs {@code shunter} commands in this process. */
public final class TestCommands {
  private TestCommands() {}

  /** Returns the exit code. Synchronized, because it replaces the standard input. */
  public static synchronized int runCommand(
      StringWriter output, String input, List<String> arguments) {
    InputStream standardInput = System.in;
    System.setIn(new ByteArrayInputStream(input.getBytes(StandardCharsets.UTF_8)));
    try {
      return ServerMain.createCommandLine()
          .setOut(new PrintWriter(output, true))
          .setErr(new PrintWriter(output, true))
          .execute(arguments.toArray(String[]::new));
    } finally {
      System.setIn(standardInput);
    }
  }
}

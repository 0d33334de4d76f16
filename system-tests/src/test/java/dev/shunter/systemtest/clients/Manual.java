package dev.shunter.systemtest.clients;

import static dev.shunter.systemtest.clients.ClientPrograms.runProgram;
import static org.assertj.core.api.Assertions.assertThat;

import dev.shunter.sandbox.support.LocalFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.regex.Pattern;

/** Reads and runs the commands of the documents, for an installation from the archive. */
final class Manual {
  private Manual() {}

  /** Returns the contents of the fenced blocks of {@code language} in the document {@code name}. */
  static List<String> readBlocks(String name, String language) throws IOException {
    return Pattern.compile("(?ms)^```" + language + "\n(.*?)^```")
        .matcher(Files.readString(LocalFiles.getHomeDirectory().resolve(name)))
        .results()
        .map(match -> match.group(1))
        .toList();
  }

  /** Replaces each text at an even index, which must occur, with the value after it. */
  static String replaceValues(String text, Object... replacements) {
    String result = text;
    for (int index = 0; index < replacements.length; index += 2) {
      assertThat(result).contains(replacements[index].toString());
      result = result.replace(replacements[index].toString(), replacements[index + 1].toString());
    }
    return result;
  }

  /** Writes the output of bin/package to {@code directory}. */
  static void buildArchive(Path directory) {
    runProgram(LocalFiles.getHomeDirectory().resolve("bin/package"), directory);
  }

  /** Builds the archive, and returns its unpacked root below {@code directory}. */
  static Path unpackArchive(Path directory) {
    buildArchive(directory);
    runScript(directory, "mkdir root; tar -xf shunter-[0-9]*.tar.gz --strip-components=1 -C root");
    return directory.resolve("root");
  }

  /** Returns the output of {@code script}, or fails with that of its first failed command. */
  static String runScript(Path workingDirectory, String script) {
    return runProgram("bash", "-ec", "cd \"$0\"\n" + script, workingDirectory);
  }

  /** Returns a command that runs {@code command} in the background, until {@link #stopServer}. */
  static String createBackgroundCommand(String command) {
    return command + " >server.log 2>&1 &\necho $! >server.pid\n";
  }

  static void stopServer(Path workingDirectory) throws IOException {
    Path file = workingDirectory.resolve("server.pid");
    if (Files.exists(file)) {
      System.out.println(Files.readString(workingDirectory.resolve("server.log")));
      ProcessHandle.of(Long.parseLong(Files.readString(file).strip()))
          .ifPresent(ProcessHandle::destroyForcibly);
    }
  }
}

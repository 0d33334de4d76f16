package dev.shunter.systemtest.support;

import dev.shunter.sandbox.Sandbox;
import dev.shunter.sandbox.process.Commands;
import dev.shunter.sandbox.support.LocalFiles;
import java.util.ArrayList;
import java.util.List;

/** Runs {@code shunter user} and {@code shunter role} on a sandbox's cluster. */
public final class AccountCommands {
  private AccountCommands() {}

  /** Runs {@code command}, whose words have no spaces, with {@code password} as its input. */
  public static String runCommand(Sandbox sandbox, String password, String command) {
    List<String> words =
        new ArrayList<>(
            Commands.createCommand(
                "sh",
                "-c",
                "echo \"$0\" | SHUNTER_SKIP_BUILD=1 \"$@\"",
                password,
                LocalFiles.getHomeDirectory().resolve("bin/shunter")));
    words.addAll(List.of(command.split(" ")));
    words.add("--config=" + sandbox.getDirectory().resolve("planner1/config.yaml"));
    return Commands.runCommand(words);
  }
}

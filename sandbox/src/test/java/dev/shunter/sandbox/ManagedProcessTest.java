package dev.shunter.sandbox;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.shunter.sandbox.process.ManagedProcess;
import dev.shunter.sandbox.support.Json;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ManagedProcessTest {
  @TempDir Path directory;

  /** KC30. A clock jump shifts the start time that the JVM derives from the boot time. */
  @Test
  void findsItsProcessAfterAClockJump() {
    ManagedProcess process = new ManagedProcess("sleeper", directory);
    process.launch(List.of("sleep", "120"));
    try {
      Path file = directory.resolve("process.json");
      ObjectNode identity = Json.readFile(file, ObjectNode.class);
      Json.writeFile(
          file, identity.put("start_millis", identity.get("start_millis").asLong() - 3_600_000));
      assertThat(process.isRunning()).isTrue();
      Json.writeFile(file, identity.put("boot_relative_start", "another boot 1"));
      assertThat(process.isRunning()).isFalse();
    } finally {
      ProcessHandle.of(process.getPid()).ifPresent(ProcessHandle::destroyForcibly);
    }
  }
}

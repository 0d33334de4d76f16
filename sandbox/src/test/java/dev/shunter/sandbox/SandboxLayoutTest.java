package dev.shunter.sandbox;

import static org.assertj.core.api.Assertions.assertThat;

import dev.shunter.sandbox.data.Dataset;
import dev.shunter.sandbox.data.FreightGenerator;
import dev.shunter.sandbox.machine.Machine;
import dev.shunter.sandbox.machine.MachineMonitor;
import dev.shunter.sandbox.process.HostAssignment;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

final class SandboxLayoutTest {
  @TempDir private Path directory;

  @Test
  void limitsCopiesEquallyWithAndWithoutTheData() {
    Dataset dataset = FreightGenerator.generate(directory.resolve("supplied"), 0.01, 1);
    SandboxLayout withData =
        createLayout(createBuilder().copyShare(0.5).dataDirectory(dataset.directory()));
    assertThat(createLayout(createBuilder().copyShare(0.5).scale(0.01)).createCopyLimits())
        .isNotEmpty()
        .isEqualTo(withData.createCopyLimits());
  }

  @Test
  void dividesTheCopyLimitBetweenMemoryAndDisk() {
    assertThat(
            createLayout(createBuilder().copyShare(0.1).scale(1).plannerCount(1))
                .createCopyLimits())
        .isEqualTo(Map.of("copy_memory", "81245KB", "copy_disk", "0KB"));
    assertThat(createLayout(createBuilder().copyShare(0.1).scale(1)).createCopyLimits())
        .isEqualTo(Map.of("copy_memory", "81245KB", "copy_disk", "0KB"));
    assertThat(createLayout(createBuilder().copyShare(1.0).scale(1)).createCopyLimits())
        .isEqualTo(Map.of("copy_memory", "262144KB", "copy_disk", "550308KB"));
  }

  @Test
  void leavesCopiesUnlimitedWithoutAShare() {
    assertThat(createLayout(createBuilder().copyShare(null)).createCopyLimits()).isEmpty();
  }

  @Test
  void listsEachMachineOnceWithItsRoles() {
    var hosts = new HostAssignment(List.of("a"), List.of("b", "c", "c", "c", "a"), "driver", "d");
    assertThat(createLayout(createBuilder().hosts(hosts)).listMachines())
        .containsExactly(
            createMachine("a", "planners", "lake"),
            createMachine("b", "sales"),
            createMachine("c", "warehouse", "events", "routes"),
            createMachine("d", "reference"),
            createMachine("driver"));
    assertThat(createLayout(createBuilder()).listMachines()).isEmpty();
  }

  /** Three planners and five stand-ins take 19 ports. */
  private static Machine createMachine(String host, String... roles) {
    return new Machine(new MachineMonitor(host, 9019), List.of(roles));
  }

  private SandboxOptions.Builder createBuilder() {
    return SandboxOptions.createBuilder(directory);
  }

  private SandboxLayout createLayout(SandboxOptions.Builder builder) {
    return new SandboxLayout(directory, builder.build().specification(), 9000);
  }
}

package dev.shunter.sandbox.process;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class PortAllocatorTest {
  /** Each allocator represents a process. The range has two lock ports and two blocks of 32. */
  @Test
  void allocatorsDivideARangeWithoutOverlap() {
    int firstPort = PortAllocator.allocateRange(66);
    int lastPort = firstPort + 65;
    String range = firstPort + "-" + lastPort;
    List<PortAllocator> allocators = List.of(new PortAllocator(range), new PortAllocator(range));

    List<Integer> ports = new ArrayList<>();
    for (int index = 0; index < 64; index++) {
      ports.add(allocators.get(index % 2).allocatePorts(1));
    }

    assertThat(ports)
        .doesNotHaveDuplicates()
        .allSatisfy(port -> assertThat(port).isBetween(firstPort + 2, lastPort));
    assertThatThrownBy(() -> allocators.getFirst().allocatePorts(1))
        .hasMessageContaining("set SHUNTER_PORT_RANGE to a larger range");
  }

  @ParameterizedTest
  @ValueSource(strings = {"20000", "a-b", "0-100", "21000-20000", "20000-20031", "65000-65536"})
  void rejectsAnInvalidRange(String range) {
    assertThatThrownBy(() -> new PortAllocator(range))
        .hasMessageContainingAll("SHUNTER_PORT_RANGE must be FIRST-LAST", range);
  }
}

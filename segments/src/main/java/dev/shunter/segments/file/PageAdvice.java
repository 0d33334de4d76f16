package dev.shunter.segments.file;

import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;
import java.lang.ref.Reference;
import java.nio.ByteBuffer;

/** Tells the kernel how a mapping will be read, which matters once its pages are not cached. */
enum PageAdvice {
  /** A page fault reads one page, instead of the device's whole read-ahead window. */
  RANDOM(1),

  /** Starts to read the whole range. */
  WILL_NEED(3);

  private static final MethodHandle MADVISE =
      findFunction(
          "posix_madvise", FunctionDescriptor.of(JAVA_INT, JAVA_LONG, JAVA_LONG, JAVA_INT));

  private static final int PAGE_BYTE_COUNT = readPageSize();

  private final int code;

  PageAdvice(int code) {
    this.code = code;
  }

  /** {@code mapping} must start at a page. Advice changes no result, so a failure is ignored. */
  void adviseRange(ByteBuffer mapping, int offset, int length) {
    int start = offset - offset % PAGE_BYTE_COUNT;
    try {
      var _ =
          (int)
              MADVISE.invokeExact(
                  MemorySegment.ofBuffer(mapping).address() + start,
                  (long) (offset - start + length),
                  code);
    } catch (Throwable failure) {
      throw new IllegalStateException("could not call posix_madvise", failure);
    } finally {
      Reference.reachabilityFence(mapping);
    }
  }

  private static int readPageSize() {
    try {
      return (int) findFunction("getpagesize", FunctionDescriptor.of(JAVA_INT)).invokeExact();
    } catch (Throwable failure) {
      throw new IllegalStateException("could not call getpagesize", failure);
    }
  }

  @SuppressWarnings("restricted")
  private static MethodHandle findFunction(String name, FunctionDescriptor descriptor) {
    Linker linker = Linker.nativeLinker();
    return linker.downcallHandle(linker.defaultLookup().findOrThrow(name), descriptor);
  }
}

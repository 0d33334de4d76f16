package dev.shunter.core.function.builtin;

import static java.lang.foreign.ValueLayout.JAVA_DOUBLE;

import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemoryLayout;
import java.lang.invoke.MethodHandle;
import java.util.function.DoubleBinaryOperator;
import java.util.function.DoubleUnaryOperator;

/**
 * The transcendental functions of the platform's C library. PostgreSQL calls them too, and their
 * last digit differs from that of {@link Math}.
 */
final class CMath {
  static final DoubleUnaryOperator SIN = linkUnary("sin");
  static final DoubleUnaryOperator COS = linkUnary("cos");
  static final DoubleUnaryOperator TAN = linkUnary("tan");
  static final DoubleUnaryOperator ASIN = linkUnary("asin");
  static final DoubleUnaryOperator ACOS = linkUnary("acos");
  static final DoubleUnaryOperator ATAN = linkUnary("atan");
  static final DoubleUnaryOperator EXP = linkUnary("exp");
  static final DoubleBinaryOperator ATAN2 = linkBinary("atan2");
  static final DoubleBinaryOperator POW = linkBinary("pow");

  private CMath() {}

  static DoubleUnaryOperator linkUnary(String name) {
    MethodHandle handle = linkFunction(name, JAVA_DOUBLE);
    return value -> {
      try {
        return (double) handle.invokeExact(value);
      } catch (Throwable failure) {
        throw convertFailure(failure);
      }
    };
  }

  private static DoubleBinaryOperator linkBinary(String name) {
    MethodHandle handle = linkFunction(name, JAVA_DOUBLE, JAVA_DOUBLE);
    return (first, second) -> {
      try {
        return (double) handle.invokeExact(first, second);
      } catch (Throwable failure) {
        throw convertFailure(failure);
      }
    };
  }

  /** A native call throws only errors of the JVM, such as a stack overflow. */
  private static Error convertFailure(Throwable failure) {
    return failure instanceof Error error ? error : new AssertionError(failure);
  }

  @SuppressWarnings("restricted")
  private static MethodHandle linkFunction(String name, MemoryLayout... arguments) {
    Linker linker = Linker.nativeLinker();
    return linker.downcallHandle(
        linker.defaultLookup().findOrThrow(name),
        FunctionDescriptor.of(JAVA_DOUBLE, arguments),
        Linker.Option.critical(false));
  }
}

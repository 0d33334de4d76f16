package dev.shunter.testing;

import java.lang.reflect.Method;
import java.util.Objects;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.junit.jupiter.api.extension.ExtensionContext;
import org.junit.jupiter.api.extension.InvocationInterceptor;
import org.junit.jupiter.api.extension.ReflectiveInvocationContext;
import org.opentest4j.TestAbortedException;

/** Applies {@link KnownBug} to a test method, or to each invocation of a parameterized one. */
final class KnownBugInterceptor implements InvocationInterceptor {
  @Override
  public void interceptTestMethod(
      Invocation<Void> invocation,
      ReflectiveInvocationContext<Method> invocationContext,
      ExtensionContext extensionContext)
      throws Throwable {
    KnownBug bug = invocationContext.getExecutable().getAnnotation(KnownBug.class);
    try {
      invocation.proceed();
    } catch (Throwable failure) {
      if (!hasSymptom(failure, Pattern.compile(bug.symptom(), Pattern.DOTALL))) {
        throw failure;
      }
      String message = "Expected failure: known bug " + bug.id();
      System.out.println(message);
      throw new TestAbortedException(message, failure);
    }
    if (!bug.isIntermittent()) {
      throw new AssertionError(bug.id() + " no longer reproduces; remove @KnownBug");
    }
  }

  @Override
  public void interceptTestTemplateMethod(
      Invocation<Void> invocation,
      ReflectiveInvocationContext<Method> invocationContext,
      ExtensionContext extensionContext)
      throws Throwable {
    interceptTestMethod(invocation, invocationContext, extensionContext);
  }

  private static boolean hasSymptom(Throwable failure, Pattern symptom) {
    return Stream.iterate(failure, Objects::nonNull, Throwable::getCause)
        .anyMatch(cause -> symptom.matcher(cause.toString()).find());
  }
}

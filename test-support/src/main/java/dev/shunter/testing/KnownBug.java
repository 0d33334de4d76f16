package dev.shunter.testing;

import java.lang.annotation.ElementType;
import java.lang.annotation.Retention;
import java.lang.annotation.RetentionPolicy;
import java.lang.annotation.Target;
import org.junit.jupiter.api.extension.ExtendWith;

/**
 * Marks a test that asserts the correct behavior, and is expected to fail because of an open bug. A
 * failure with the bug's symptom aborts the test. Any other failure fails it, and so does success.
 */
@Target(ElementType.METHOD)
@Retention(RetentionPolicy.RUNTIME)
@ExtendWith(KnownBugInterceptor.class)
public @interface KnownBug {
  /** The bug's id in docs/known-issues.md. */
  String id();

  /** A regular expression to find in the class name or message of the failure or of a cause. */
  String symptom();

  /** Whether the test may also succeed, because the bug does not occur in every run. */
  boolean isIntermittent() default false;
}

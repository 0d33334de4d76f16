package dev.shunter.systemtest.support;

import dev.shunter.sandbox.engine.VersionedEngine;
import java.util.HashMap;
import java.util.Map;
import org.junit.jupiter.api.extension.AfterAllCallback;
import org.junit.jupiter.api.extension.BeforeAllCallback;
import org.junit.jupiter.api.extension.ExtensionContext;

/**
 * Gives the backends of a test class the oldest supported versions. The reference keeps its own.
 */
public final class OldestEngines implements BeforeAllCallback, AfterAllCallback {
  private final Map<String, String> previousVersions = new HashMap<>();

  @Override
  public void beforeAll(ExtensionContext context) {
    for (VersionedEngine engine : VersionedEngine.values()) {
      previousVersions.put(engine.getPropertyName(), engine.getSelectedVersion());
      System.setProperty(engine.getPropertyName(), engine.getOldestVersion());
    }
  }

  @Override
  public void afterAll(ExtensionContext context) {
    previousVersions.forEach(System::setProperty);
  }
}

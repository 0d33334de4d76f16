package dev.shunter.configuration;

import java.util.Objects;
import picocli.CommandLine.IVersionProvider;

/** The version of this build, from the manifest of its jar. */
public final class ProductVersion implements IVersionProvider {
  public static final String VERSION =
      Objects.requireNonNullElse(
          ProductVersion.class.getPackage().getImplementationVersion(), "development");

  @Override
  public String[] getVersion() {
    return new String[] {"Shunter " + VERSION};
  }
}

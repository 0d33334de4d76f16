package dev.shunter.configuration;

import java.util.List;

/** All problems of a configuration or users file, one per line of the message. */
public final class ConfigurationException extends RuntimeException {
  public ConfigurationException(List<String> problems) {
    super(String.join("\n", problems));
  }

  public ConfigurationException(String problem) {
    this(List.of(problem));
  }
}

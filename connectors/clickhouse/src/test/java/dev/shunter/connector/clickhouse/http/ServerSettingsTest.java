package dev.shunter.connector.clickhouse.http;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.HashMap;
import java.util.Map;
import org.junit.jupiter.api.Test;

class ServerSettingsTest {
  /** PUB35. */
  @Test
  void pushesNothingToAServerThatPrecedesASettingOfItsSemantics() {
    Map<String, ServerSettings.Setting> profile = new HashMap<>();
    ServerSettings.SEMANTICS.forEach(
        (name, value) -> profile.put(name, new ServerSettings.Setting(value, true, "", "")));
    assertThat(new ServerSettings(Map.copyOf(profile), false).allowsPushdown()).isTrue();

    profile.remove("least_greatest_legacy_null_behavior");
    assertThat(new ServerSettings(profile, false).allowsPushdown()).isFalse();
  }
}

package dev.shunter.cluster.transport;

import static org.assertj.core.api.Assertions.assertThat;

import dev.shunter.cluster.protocol.Message;
import dev.shunter.cluster.state.BatchId;
import dev.shunter.cluster.state.Codec;
import dev.shunter.cluster.state.RecordBatch;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

class MessageCodecTest {
  static List<Message> createMessages() {
    var id = new BatchId(-4, 5);
    return List.of(
        new Message.Append(1, 2, 3, new RecordBatch(id, 0, List.of())),
        new Message.Append(
            1, 2, 3, new RecordBatch(id, 1, List.of(new byte[] {7, 8}, new byte[0]))),
        new Message.Acknowledgement(-1, 2, 3, 4));
  }

  @ParameterizedTest
  @MethodSource("createMessages")
  void decodesTheFixedLayoutAndKeepsCborForOlderPeers(Message message) throws Exception {
    assertThat(MessageCodec.decodeMessage(MessageCodec.encodeMessage(message, true)))
        .usingRecursiveComparison()
        .isEqualTo(message);
    assertThat(MessageCodec.encodeMessage(message, false))
        .isEqualTo(new Codec<>(Message.class).encode(message));
  }
}

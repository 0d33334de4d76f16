package dev.shunter.peers;

import dev.shunter.cluster.ClusterNode;
import java.util.Collection;
import java.util.function.Consumer;

/**
 * One type of message between planners, delivered at most once as JSON.
 *
 * @param name ends with the version of the format
 */
public record Topic<T>(ClusterNode<?> cluster, String name, Class<T> type) {

  public void registerHandler(Consumer<T> handler) {
    cluster.registerHandler(name, bytes -> handler.accept(Json.decodeValue(bytes, type)));
  }

  public void sendMessage(Collection<String> members, T message) {
    byte[] bytes = Json.encodeValue(message);
    members.forEach(member -> cluster.sendToMember(member, name, bytes));
  }
}

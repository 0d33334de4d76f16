package dev.shunter.cluster.admin;

import com.fasterxml.jackson.annotation.JsonTypeInfo;
import dev.shunter.cluster.Member;
import dev.shunter.cluster.state.Codec;
import dev.shunter.cluster.transport.Client;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** An operator's request to a member. Those that change replicated state go to the leader. */
@JsonTypeInfo(use = JsonTypeInfo.Id.SIMPLE_NAME, include = JsonTypeInfo.As.WRAPPER_ARRAY)
sealed interface AdminRequest {
  String SERVICE = Client.SERVICE_PREFIX;
  Codec<AdminRequest> CODEC = new Codec<>(AdminRequest.class);

  /** Listing the saved models reads the disk, which can hang. */
  record Describe(boolean omitsModels, boolean checksAvailability) implements AdminRequest {}

  record Drain() implements AdminRequest {}

  /** Goes to the node that is added, which needs it with an empty disk in a cluster of two. */
  record AdmitNode() implements AdminRequest {}

  /**
   * A request that can move nodes of a related cluster, and so drop that cluster's definitions.
   * Operators of earlier releases omit its components.
   */
  interface CheckedRequest {
    /** Refuses the request if it may drop a change of a key that has one of these prefixes. */
    @Nullable Set<String> protectedPrefixes();

    /** Refuses the request if it may drop a change of another key. Null accepts all keys. */
    @Nullable Set<String> reportedKeys();
  }

  record AddMember(
      Member member, @Nullable Set<String> protectedPrefixes, @Nullable Set<String> reportedKeys)
      implements AdminRequest, CheckedRequest {}

  /** With {@code isDryRun}, only checks that a majority would remain. */
  record RemoveMember(String name, boolean isDryRun) implements AdminRequest {}

  record PauseExploration(boolean isPaused) implements AdminRequest {}

  record RepublishModel(long version) implements AdminRequest {}

  /** Goes to any member, which passes it on to the coordinator. */
  record ForceRecovery(Set<String> lostNames, long aboveVersion) implements AdminRequest {}

  record KeepCluster(@Nullable Set<String> protectedPrefixes, @Nullable Set<String> reportedKeys)
      implements AdminRequest, CheckedRequest {}

  record ForgetMember(String name) implements AdminRequest {}
}

package dev.shunter.cluster.admin;

import dev.shunter.cluster.Member;
import dev.shunter.cluster.MemberStatus;
import dev.shunter.cluster.state.Codec;
import dev.shunter.cluster.state.Formats;
import dev.shunter.cluster.storage.ModelHistory.SavedModel;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The cluster after a request. A failure that a retry can overcome fails the call instead.
 *
 * @param refusal why the request cannot succeed, or null if it has
 * @param savedModels the responder's own, if a {@link AdminRequest.Describe} asks for them
 * @param readableFormats the responder's own; null from releases up to 38670cd3
 * @param lostNames the removed members for which the others keep all observations
 * @param rivalMembers the nodes with a majority in a related cluster that the responder hears
 * @param isClusterDropped see {@link RecoveryService#isClusterDropped}
 * @param differingKeys see {@link DefinitionComparison#checkDifferences}
 * @param unavailableNames see {@link AvailabilityCheck}; only if a {@link AdminRequest.Describe}
 *     asks for them
 * @param failedLinks the pairs of members that report no direct link at this moment
 */
record AdminResponse(
    @Nullable String refusal,
    List<MemberStatus> members,
    List<SavedModel> savedModels,
    @Nullable Formats readableFormats,
    Set<String> lostNames,
    List<Member> rivalMembers,
    boolean isClusterDropped,
    List<String> differingKeys,
    List<String> unavailableNames,
    List<String> failedLinks) {
  static final Codec<AdminResponse> CODEC = new Codec<>(AdminResponse.class);

  AdminResponse {
    failedLinks = Objects.requireNonNullElse(failedLinks, List.of());
    unavailableNames = Objects.requireNonNullElse(unavailableNames, List.of());
    differingKeys = Objects.requireNonNullElse(differingKeys, List.of());
    rivalMembers = Objects.requireNonNullElse(rivalMembers, List.of());
    lostNames = Objects.requireNonNullElse(lostNames, Set.of());
  }
}

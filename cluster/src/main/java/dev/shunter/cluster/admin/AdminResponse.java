package dev.shunter.cluster.admin;

import dev.shunter.cluster.MemberStatus;
import dev.shunter.cluster.state.Codec;
import dev.shunter.cluster.state.Formats;
import dev.shunter.cluster.storage.ModelHistory.SavedModel;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The cluster after a request. A failure that a retry can overcome fails the call instead.
 *
 * @param refusal why the request cannot succeed, or null if it has
 * @param savedModels the responder's own
 * @param readableFormats the responder's own; null from releases up to 38670cd3
 */
record AdminResponse(
    @Nullable String refusal,
    List<MemberStatus> members,
    List<SavedModel> savedModels,
    @Nullable Formats readableFormats) {
  static final Codec<AdminResponse> CODEC = new Codec<>(AdminResponse.class);
}

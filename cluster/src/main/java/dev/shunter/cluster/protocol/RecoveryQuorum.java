package dev.shunter.cluster.protocol;

import dev.shunter.cluster.state.View;

/**
 * Decides how many recovered members must pass the {@link Barrier} of a recovering node.
 *
 * <p>If the last change of members added this node, a majority of the other members suffices. It
 * intersects every majority with or without this node, and the change has retired earlier views.
 */
final class RecoveryQuorum {
  private final String localName;
  private View appliedView;
  private boolean isLastAddedMember;

  RecoveryQuorum(String localName, View appliedView) {
    this.localName = localName;
    this.appliedView = appliedView;
  }

  /** A snapshot can skip views, and with them any change of members. */
  void handleAppliedView(View view) {
    if (!view.isNewerThan(appliedView)) {
      return;
    }
    boolean isSuccessor = view.epoch() == appliedView.epoch() + 1;
    if (!isSuccessor || !view.getMemberNames().equals(appliedView.getMemberNames())) {
      isLastAddedMember =
          isSuccessor
              && view.hasMember(localName)
              && !appliedView.hasMember(localName)
              && view.members().size() == appliedView.members().size() + 1;
    }
    appliedView = view;
  }

  /**
   * @param view the latest view, which this node may not have applied yet
   */
  int computeSize(View view) {
    return isLastAddedMember && !view.isNewerThan(appliedView)
        ? (view.members().size() - 1) / 2 + 1
        : view.getMajority();
  }
}

package dev.shunter.executor.queue;

/**
 * What a slot is needed for.
 *
 * @param user users divide a site by their shares
 * @param flow identifies the plan; a user's plans get equal shares of that user's share
 * @param isLong whether the work belongs in the long lane
 * @param isHeld whether the owner may wait for other sites while it has the slot
 */
public record SlotRequest(String user, int flow, boolean isLong, boolean isHeld) {
  /**
   * The user of all hedges. No client can have this name, since the protocol ends names with NUL.
   */
  public static final String HEDGE_USER = "\0hedge";

  public boolean isHedge() {
    return user.equals(HEDGE_USER);
  }
}

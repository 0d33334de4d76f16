package dev.shunter.segments.read;

/**
 * A fragment that a run may read from copies.
 *
 * @param hasAllParameters whether the run's start fixes them, so that it has no keys from others
 */
public record PlannedFragment(FragmentScans scans, boolean hasAllParameters) {}

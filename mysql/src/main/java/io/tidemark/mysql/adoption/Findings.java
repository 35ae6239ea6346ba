package io.tidemark.mysql.adoption;

import java.util.ArrayList;
import java.util.List;
import java.util.Set;

/** What prevents an adoption, and what it would change. Not thread-safe. */
public final class Findings {
  private final Set<String> acceptedNames;
  private final List<String> blockers = new ArrayList<>();
  private final List<String> changes = new ArrayList<>();

  /** Creates an empty result, in which changes of {@code acceptedNames} are no blockers. */
  Findings(Set<String> acceptedNames) {
    this.acceptedNames = acceptedNames;
  }

  /** Returns the reasons why the server cannot be adopted as it is, each with its fix. */
  public List<String> getBlockers() {
    return List.copyOf(blockers);
  }

  /** Returns the differences between the source and the nodes that do not prevent the adoption. */
  public List<String> getChanges() {
    return List.copyOf(changes);
  }

  public void addBlocker(String problem, String fix) {
    blockers.add(problem + "\n  Fix: " + fix);
  }

  void addChange(String description) {
    changes.add(description);
  }

  /** Adds a blocker, or only a change if the operator has accepted {@code name}. */
  void addBlockerUnlessAccepted(String name, String problem, String fix) {
    if (acceptedNames.contains(name)) {
      addChange(problem);
    } else {
      addBlocker(problem, fix + ", or pass --accept '" + name.replace("'", "'\\''") + "'");
    }
  }
}

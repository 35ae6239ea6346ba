package io.tidemark.mysql.adoption;

/**
 * A reason why a server cannot be adopted as it is. Immutable.
 *
 * @param problem what was found
 * @param fix what the operator does about it
 */
public record Obstacle(String problem, String fix) {
  @Override
  public String toString() {
    return problem + "\n  Fix: " + fix;
  }
}

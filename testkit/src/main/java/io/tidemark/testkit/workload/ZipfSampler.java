package io.tidemark.testkit.workload;

import java.util.Arrays;
import java.util.SplittableRandom;

/** Draws ranks from 1 to n with probability proportional to rank^-exponent. Immutable. */
final class ZipfSampler {
  private final double[] cumulativeWeights;

  ZipfSampler(int rankCount, double exponent) {
    cumulativeWeights = new double[rankCount];
    double totalWeight = 0;
    for (int index = 0; index < rankCount; index++) {
      // StrictMath, because writers and auditors on different machines must draw the same ranks.
      totalWeight += StrictMath.pow(index + 1, -exponent);
      cumulativeWeights[index] = totalWeight;
    }
  }

  int drawRank(SplittableRandom random) {
    double weight = random.nextDouble() * cumulativeWeights[cumulativeWeights.length - 1];
    int index = Arrays.binarySearch(cumulativeWeights, weight);
    return index < 0 ? -index : index + 1;
  }
}

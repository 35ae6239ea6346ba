package io.tidemark.testkit.load;

import com.fasterxml.jackson.annotation.JsonCreator;
import com.fasterxml.jackson.annotation.JsonValue;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.zip.DataFormatException;
import org.HdrHistogram.Histogram;

/** A growing list of histograms that can be merged and sent as JSON. Not thread-safe. */
public final class HistogramSeries {
  private static final int SIGNIFICANT_DIGITS = 2;

  private final List<Histogram> histograms = new ArrayList<>();

  /** Decoded on first use, so that a coordinator expands only one worker's result at a time. */
  private List<byte[]> undecoded = List.of();

  @JsonCreator
  static HistogramSeries wrapEncoded(List<byte[]> encoded) {
    HistogramSeries series = new HistogramSeries();
    series.undecoded = encoded;
    return series;
  }

  private List<Histogram> getHistograms() {
    if (!undecoded.isEmpty()) {
      undecoded.forEach(bytes -> histograms.add(decodeHistogram(bytes)));
      undecoded = List.of();
    }
    return histograms;
  }

  private static Histogram decodeHistogram(byte[] bytes) {
    Histogram histogram = new Histogram(SIGNIFICANT_DIGITS);
    try {
      histogram.add(Histogram.decodeFromCompressedByteBuffer(ByteBuffer.wrap(bytes), 0));
    } catch (DataFormatException e) {
      throw new IllegalArgumentException("a worker sent a malformed histogram", e);
    }
    return histogram;
  }

  @JsonValue
  List<byte[]> encodeHistograms() {
    List<byte[]> encoded = new ArrayList<>();
    for (Histogram histogram : getHistograms()) {
      ByteBuffer buffer = ByteBuffer.allocate(histogram.getNeededByteBufferCapacity());
      int length = histogram.encodeIntoCompressedByteBuffer(buffer);
      encoded.add(Arrays.copyOf(buffer.array(), length));
    }
    return encoded;
  }

  /** Returns histogram {@code index}, which is created on first use. */
  public Histogram getHistogram(int index) {
    while (getHistograms().size() <= index) {
      histograms.add(new Histogram(SIGNIFICANT_DIGITS));
    }
    return histograms.get(index);
  }

  void addSeries(HistogramSeries other) {
    for (int index = 0; index < other.getHistograms().size(); index++) {
      getHistogram(index).add(other.histograms.get(index));
    }
  }

  List<Percentiles> summarizeEach() {
    return getHistograms().stream().map(Percentiles::of).toList();
  }

  Percentiles summarizeTotal() {
    Histogram total = new Histogram(SIGNIFICANT_DIGITS);
    getHistograms().forEach(total::add);
    return Percentiles.of(total);
  }
}

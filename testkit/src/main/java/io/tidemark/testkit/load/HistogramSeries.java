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

  @JsonCreator
  static HistogramSeries decodeHistograms(List<byte[]> encoded) throws DataFormatException {
    HistogramSeries series = new HistogramSeries();
    for (int index = 0; index < encoded.size(); index++) {
      series
          .getHistogram(index)
          .add(Histogram.decodeFromCompressedByteBuffer(ByteBuffer.wrap(encoded.get(index)), 0));
    }
    return series;
  }

  @JsonValue
  List<byte[]> encodeHistograms() {
    List<byte[]> encoded = new ArrayList<>();
    for (Histogram histogram : histograms) {
      ByteBuffer buffer = ByteBuffer.allocate(histogram.getNeededByteBufferCapacity());
      int length = histogram.encodeIntoCompressedByteBuffer(buffer);
      encoded.add(Arrays.copyOf(buffer.array(), length));
    }
    return encoded;
  }

  /** Returns histogram {@code index}, which is created on first use. */
  public Histogram getHistogram(int index) {
    while (histograms.size() <= index) {
      histograms.add(new Histogram(SIGNIFICANT_DIGITS));
    }
    return histograms.get(index);
  }

  void addSeries(HistogramSeries other) {
    for (int index = 0; index < other.histograms.size(); index++) {
      getHistogram(index).add(other.histograms.get(index));
    }
  }

  List<Percentiles> summarizeEach() {
    return histograms.stream().map(Percentiles::of).toList();
  }

  Percentiles summarizeTotal() {
    Histogram total = new Histogram(SIGNIFICANT_DIGITS);
    histograms.forEach(total::add);
    return Percentiles.of(total);
  }
}

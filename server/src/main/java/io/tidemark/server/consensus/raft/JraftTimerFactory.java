package io.tidemark.server.consensus.raft;

import com.alipay.sofa.jraft.util.SPI;
import com.alipay.sofa.jraft.util.timer.DefaultRaftTimerFactory;
import com.alipay.sofa.jraft.util.timer.DefaultTimer;
import com.alipay.sofa.jraft.util.timer.Timer;

/**
 * Gives JRaft timers that sleep until their deadline, where its default ones wake every
 * millisecond. Loaded as a service. Thread-safe.
 */
@SPI(priority = 1)
public final class JraftTimerFactory extends DefaultRaftTimerFactory {
  @Override
  public Timer createTimer(String name) {
    return new DefaultTimer(1, name);
  }
}

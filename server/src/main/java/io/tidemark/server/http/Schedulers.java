package io.tidemark.server.http;

import io.tidemark.server.delivery.DeliveryScheduler;

/** The schedulers of one I/O thread. Immutable. */
record Schedulers(FairScheduler tasks, DeliveryScheduler streams) {}

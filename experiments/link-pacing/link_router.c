// Forwards IPv4 packets between the TUN devices link1 to link4 (10.88.0.1 to 10.88.0.4).
//
// Usage: link_router STATE_FILE
//
// STATE_FILE maps `struct state`, through which run_shard.py changes the conditions and reads the
// counters. A host's link serves the packets of both directions from one queue.
#define _GNU_SOURCE
#include <fcntl.h>
#include <linux/if.h>
#include <linux/if_tun.h>
#include <math.h>
#include <poll.h>
#include <stdint.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/ioctl.h>
#include <sys/mman.h>
#include <sys/prctl.h>
#include <time.h>
#include <unistd.h>

enum { HOST_COUNT = 4, QUEUE_LENGTH = 8192, PORT_COUNT = 8, FIRST_PORT = 12000 };

struct state {
  // A packet has the delay and the mean exponential jitter of both of its hosts.
  struct { int64_t packets_per_s, delay_us, jitter_us; } links[HOST_COUNT];
  // By source, target, server port, and whether the packet has a payload.
  int64_t packet_counts[HOST_COUNT][HOST_COUNT][PORT_COUNT][2];
};

struct packet { int64_t deadline_ns; int size_bytes; unsigned char *bytes; };
static struct { struct packet packets[QUEUE_LENGTH]; unsigned head, tail; } queues[HOST_COUNT][HOST_COUNT];
static int64_t link_free_times_ns[HOST_COUNT];
static volatile struct state *state;

static int64_t get_time_ns(void) {
  struct timespec now;
  clock_gettime(CLOCK_MONOTONIC, &now);
  return now.tv_sec * 1000000000LL + now.tv_nsec;
}

// Returns the delay that the link of `host` adds to a packet.
static int64_t pass_link(int host, int64_t now_ns) {
  int64_t rate = state->links[host].packets_per_s, *free_time_ns = &link_free_times_ns[host];
  *free_time_ns = (*free_time_ns > now_ns ? *free_time_ns : now_ns) + (rate ? 1000000000 / rate : 0);
  return *free_time_ns - now_ns
         + 1000 * (state->links[host].delay_us - state->links[host].jitter_us * log(1 - drand48()));
}

static void count_packet(int source, int target, const unsigned char *bytes, int size_bytes) {
  const unsigned char *tcp = bytes + 4 * (bytes[0] & 15);
  unsigned source_port = (tcp[0] << 8 | tcp[1]) - FIRST_PORT, target_port = (tcp[2] << 8 | tcp[3]) - FIRST_PORT;
  unsigned port = source_port < PORT_COUNT ? source_port : target_port;
  if (port < PORT_COUNT) state->packet_counts[source][target][port][tcp + 4 * (tcp[12] >> 4) < bytes + size_bytes]++;
}

static void receive_packets(int source, int fd) {
  static unsigned char buffer[65536];
  for (int size_bytes; (size_bytes = read(fd, buffer, sizeof buffer)) > 0;) {
    unsigned target = buffer[19] - 1;
    if (size_bytes < 40 || buffer[0] >> 4 != 4 || target >= HOST_COUNT) continue;
    typeof(&queues[0][0]) queue = &queues[source][target];
    if (queue->tail - queue->head == QUEUE_LENGTH) continue;
    count_packet(source, target, buffer, size_bytes);
    int64_t now_ns = get_time_ns();
    queue->packets[queue->tail++ % QUEUE_LENGTH] = (struct packet){
        now_ns + pass_link(source, now_ns) + pass_link(target, now_ns), size_bytes,
        memcpy(malloc(size_bytes), buffer, size_bytes)};
  }
}

// Returns the time until the next packet is due. Each pair of hosts keeps its order.
static int64_t send_due_packets(const struct pollfd *devices) {
  int64_t now_ns = get_time_ns(), timeout_ns = 100000000;
  for (int source = 0; source < HOST_COUNT; source++)
    for (int target = 0; target < HOST_COUNT; target++)
      for (typeof(&queues[0][0]) queue = &queues[source][target]; queue->head != queue->tail; queue->head++) {
        struct packet *packet = &queue->packets[queue->head % QUEUE_LENGTH];
        if (packet->deadline_ns > now_ns + 50000) {
          if (packet->deadline_ns - now_ns < timeout_ns) timeout_ns = packet->deadline_ns - now_ns;
          break;
        }
        if (write(devices[target].fd, packet->bytes, packet->size_bytes) < 0) {}  // Lost.
        free(packet->bytes);
      }
  return timeout_ns;
}

int main(int argument_count, char **arguments) {
  if (argument_count != 2) return fprintf(stderr, "usage: link_router STATE_FILE\n"), 2;
  state = mmap(NULL, sizeof *state, PROT_READ | PROT_WRITE, MAP_SHARED, open(arguments[1], O_RDWR), 0);
  if (state == MAP_FAILED) return perror(arguments[1]), 1;
  prctl(PR_SET_TIMERSLACK, 1000);
  struct pollfd devices[HOST_COUNT];
  for (int host = 0; host < HOST_COUNT; host++) {
    struct ifreq request = {.ifr_flags = IFF_TUN | IFF_NO_PI};
    sprintf(request.ifr_name, "link%d", host + 1);
    devices[host] = (struct pollfd){open("/dev/net/tun", O_RDWR | O_NONBLOCK), POLLIN, 0};
    if (ioctl(devices[host].fd, TUNSETIFF, &request)) return perror("TUNSETIFF"), 1;
  }
  for (;;) {
    ppoll(devices, HOST_COUNT, &(struct timespec){0, send_due_packets(devices)}, NULL);
    for (int host = 0; host < HOST_COUNT; host++)
      if (devices[host].revents & POLLIN) receive_packets(host, devices[host].fd);
  }
}

// Measures the cost of sockets alone: answers each request of valkey-benchmark with 310 constant
// bytes, on 127.0.0.1:13421, and prints its rate from second 1 to 3. See journal/decisions/batched-reads.md.
//   cc -O3 socket-floor.c && { ./a.out & sleep 0.1; timeout 4 valkey-benchmark -p 13421 -c 48
//     --threads 6 -n 2000000000 -P DEPTH GET key:000000000000 >/dev/null 2>&1; }
#include <arpa/inet.h>
#include <netinet/tcp.h>
#include <stdio.h>
#include <sys/epoll.h>
#include <time.h>
#include <unistd.h>

enum { RESPONSE_BYTES = 310, INPUT_BYTES = 16384, MAX_EVENT_COUNT = 64 };
static char input[INPUT_BYTES], output[INPUT_BYTES * RESPONSE_BYTES + 1];

static double get_seconds(clockid_t clock) {
  struct timespec time;
  clock_gettime(clock, &time);
  return time.tv_sec + time.tv_nsec / 1e9;
}

static void watch_socket(int epoll, int fd) {
  setsockopt(fd, IPPROTO_TCP, TCP_NODELAY, &(int){1}, sizeof(int));
  epoll_ctl(epoll, EPOLL_CTL_ADD, fd, &(struct epoll_event){EPOLLIN, {.fd = fd}});
}

static int answer_requests(int fd) {
  int byte_count = recv(fd, input, INPUT_BYTES, 0), request_count = 0;
  for (int index = 0; index < byte_count; index++) request_count += input[index] == '*';
  if (byte_count <= 0) close(fd);
  else send(fd, output, request_count * RESPONSE_BYTES, MSG_NOSIGNAL);
  return request_count;
}

int main(void) {
  for (int index = 0; index < INPUT_BYTES; index++)
    sprintf(output + index * RESPONSE_BYTES, "$302\r\n%0302d\r\n", 0);
  int listener = socket(AF_INET, SOCK_STREAM, 0), epoll = epoll_create1(0);
  struct sockaddr_in address = {AF_INET, htons(13421), {htonl(INADDR_LOOPBACK)}};
  setsockopt(listener, SOL_SOCKET, SO_REUSEADDR, &(int){1}, sizeof(int));
  if (bind(listener, (struct sockaddr *)&address, sizeof address) || listen(listener, 128)) {
    perror("cannot listen on port 13421");
    return 1;
  }
  watch_socket(epoll, listener);
  double start_time = get_seconds(CLOCK_MONOTONIC), start_cpu_time = 0, request_count = 0;
  for (double elapsed = 0; elapsed < 3; elapsed = get_seconds(CLOCK_MONOTONIC) - start_time) {
    if (elapsed > 1 && start_cpu_time == 0) {
      start_cpu_time = get_seconds(CLOCK_THREAD_CPUTIME_ID);
      request_count = 0;
    }
    struct epoll_event events[MAX_EVENT_COUNT];
    int event_count = epoll_wait(epoll, events, MAX_EVENT_COUNT, 100);
    for (int index = 0; index < event_count; index++) {
      if (events[index].data.fd == listener) watch_socket(epoll, accept(listener, NULL, NULL));
      else request_count += answer_requests(events[index].data.fd);
    }
  }
  double cpu_time = get_seconds(CLOCK_THREAD_CPUTIME_ID) - start_cpu_time;
  printf("%.0f reads/s, %.0f ns of CPU per read\n", request_count / 2, 1e9 * cpu_time / request_count);
}

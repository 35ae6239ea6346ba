# The client's Netty and Jackson

The client needs Netty 4.2's `MultiThreadIoEventLoopGroup`. Spring Boot 3.5's dependency management replaces it by 4.1, and the client
ended with `NoClassDefFoundError`.

| Option | Why not, or why |
| --- | --- |
| Use only the API that 4.1 and 4.2 share | It covers two versions, leaves Jackson open, and holds the server to deprecated classes |
| JDK sockets and `SSLEngine` | A second transport and a second codec, because gateways and nodes share the client's |
| A second artifact with a `shaded` classifier | The documented coordinates would still fail |
| The documented artifact is shaded | Chosen |

`io.tidemark:tidemark-client` now relocates both libraries. The unshaded module became `tidemark-client-core`, on which the server depends,
so a node still has one Netty. Relocation is safe as long as no documented signature has a Netty or Jackson type.

The jar includes epoll's native libraries under the name that the relocated Netty looks for. An application's own copy cannot serve,
because it registers its methods on the original classes.

The Kafka connector stays unshaded: Connect gives each plugin its own class loader.

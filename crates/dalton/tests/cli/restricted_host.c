// A preloaded library that emulates a restrictive host without privileges.

#define _GNU_SOURCE
#include <dlfcn.h>
#include <errno.h>
#include <netinet/in.h>
#include <pthread.h>
#include <stdlib.h>
#include <string.h>
#include <sys/socket.h>
#include <unistd.h>

// RLIMIT_NPROC, pids.max or TasksMax is reached while the file that THREAD_LIMIT_FILE names exists.
int pthread_create(pthread_t *thread, const pthread_attr_t *attributes, void *(*start)(void *), void *argument) {
    if (access(getenv("THREAD_LIMIT_FILE"), F_OK) == 0) return EAGAIN;
    __typeof__(pthread_create) *create_thread = dlsym(RTLD_NEXT, "pthread_create");
    return create_thread(thread, attributes, start, argument);
}

// net.ipv6.bindv6only is 1.
int socket(int domain, int type, int protocol) {
    __typeof__(socket) *create_socket = dlsym(RTLD_NEXT, "socket");
    int descriptor = create_socket(domain, type, protocol), is_enabled = 1;
    if (descriptor >= 0 && domain == AF_INET6) {
        setsockopt(descriptor, IPPROTO_IPV6, IPV6_V6ONLY, &is_enabled, sizeof is_enabled);
    }
    return descriptor;
}

// /proc is not mounted.
int open64(const char *path, int flags, mode_t mode) {
    if (strncmp(path, "/proc/", strlen("/proc/")) == 0) {
        errno = ENOENT;
        return -1;
    }
    int (*open_file)(const char *, int, ...) = dlsym(RTLD_NEXT, "open64");
    return open_file(path, flags, mode);
}

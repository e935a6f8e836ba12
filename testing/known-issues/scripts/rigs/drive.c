// A drive in memory, as one file of a FUSE file system. It takes these lines on its standard input:
// `misread OFFSET TIMES`, `slow MICROSECONDS_PER_64_KIB_READ`, `flush MICROSECONDS` and `hang 0|1`.
// After `cache`, a write is durable only once a flush has covered it. `cut PERCENT RUN SEED` is a power
// cut: of the other writes it keeps that many percent, in runs of RUN sectors, and flushes hang.
// `revive` then forgets all but what was durable.
//
// `mark HEX` names the sector that holds these 16 bytes, once they are written. After `arm`, the
// power fails during the flush after that write, and all other sectors reach the medium. The Nth next
// read of that sector has a wrong bit after `flip N`, fails after `eio N`, and waits after `late MS N`.
// Every read of it fails after `bad 1`, and until it is written after `bad 2`.
//
// Each answer has the misreads that are left, the reads of that sector, and whether the power is cut.
#define _GNU_SOURCE
#include <errno.h>
#include <fcntl.h>
#include <linux/fuse.h>
#include <pthread.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mount.h>
#include <sys/stat.h>
#include <sys/uio.h>
#include <unistd.h>
static int fd;
static char *bytes;
static size_t size;
static _Atomic long wrong_at, wrong_times, delay, flush;
static pthread_mutex_t turn = PTHREAD_MUTEX_INITIALIZER, cache = PTHREAD_MUTEX_INITIALIZER;
static _Atomic long hangs, is_cut;
static char *durable;
static struct cached {
  struct cached *next;
  size_t number, offset, size;
  char bytes[];
} *oldest, **newest = &oldest;
static _Atomic size_t writes;
static char mark[16], old_sector[512];
static _Atomic long sector = -1, seeks_mark, is_armed, reads, flip_at, eio_at, is_bad, late_at, late_ms;

// Takes the writes before `end` out of the cache, and makes `percent` of their runs durable.
static void settle(size_t end, long percent, size_t run) {
  for (struct cached *w; (w = oldest) && w->number < end; free(w)) {
    for (size_t at = 0; at < w->size; at += run)
      if (random() % 100 < percent)
        memcpy(durable + w->offset + at, w->bytes + at, run < w->size - at ? run : w->size - at);
    if (!(oldest = w->next))
      newest = &oldest;
  }
}

static void reply(struct fuse_in_header *h, int e, void *p, size_t n) {
  struct fuse_out_header o = {sizeof o + (e ? 0 : n), -e, h->unique};
  (void)!writev(fd, (struct iovec[]){{&o, sizeof o}, {p, e ? 0 : n}}, 2);
}

static struct fuse_attr attr(int n) {
  return (struct fuse_attr){.ino = n,
                            .mode = n == 1 ? S_IFDIR | 0755 : S_IFREG | 0600,
                            .nlink = 1,
                            .size = n == 1 ? 0 : size,
                            .blksize = 4096};
}

#define REPLY(type, ...)                                                                           \
  {                                                                                                \
    struct type o = {__VA_ARGS__};                                                                 \
    reply(h, 0, &o, sizeof o);                                                                     \
    break;                                                                                         \
  }

static void *serve(void *_) {
  size_t room = (1 << 20) + 8192;
  char *in = malloc(room), *out = malloc(room);
  struct fuse_in_header *h = (void *)in;
  for (;;) {
    if (read(fd, in, room) < 0) {
      if (errno == ENODEV || errno == ECONNABORTED)
        exit(0);
      continue;
    }
    switch (h->opcode) {
    case FUSE_INIT:
      REPLY(fuse_init_out, .major = 7, .minor = 31,
            .flags = FUSE_ASYNC_READ | FUSE_BIG_WRITES | FUSE_ASYNC_DIO | FUSE_MAX_PAGES,
            .max_background = 64, .congestion_threshold = 64, .max_write = 1 << 20,
            .max_pages = 256)
    case FUSE_LOOKUP:
      REPLY(fuse_entry_out, .nodeid = 2, .entry_valid = 9999, .attr_valid = 9999, .attr = attr(2))
    case FUSE_GETATTR:
    case FUSE_SETATTR:
      REPLY(fuse_attr_out, .attr_valid = 9999, .attr = attr(h->nodeid))
    case FUSE_OPEN:
      REPLY(fuse_open_out, .open_flags = FOPEN_DIRECT_IO | 1 << 6)
    case FUSE_STATFS:
      REPLY(fuse_statfs_out, .st.bsize = 4096)
    case FUSE_READ: {
      struct fuse_read_in *r = (void *)(h + 1);
      size_t n = r->offset >= size ? 0 : r->size < size - r->offset ? r->size : size - r->offset;
      if (delay) {
        pthread_mutex_lock(&turn);
        usleep(delay * n / 65536);
        pthread_mutex_unlock(&turn);
      }
      memcpy(out, bytes + r->offset, n);
      if (wrong_times && wrong_at - r->offset < n) {
        wrong_times--;
        out[wrong_at - r->offset] ^= 1;
      }
      long number = sector >= 0 && sector - r->offset < n ? ++reads : -1;
      if (number == flip_at)
        out[sector - r->offset + 70] ^= 1;
      if (number == late_at)
        usleep(1000 * late_ms);
      reply(h, number == eio_at || (is_bad && number > 0) ? EIO : 0, out, n);
      break;
    }
    case FUSE_WRITE: {
      struct fuse_write_in *w = (void *)(h + 1);
#ifdef WRITE_US
      usleep(WRITE_US(w->size));
#endif
      char *data = (void *)(w + 1), *marked = seeks_mark ? memmem(data, w->size, mark, 16) : 0;
      pthread_mutex_lock(&cache);
      if (marked) {
        seeks_mark = 0, sector = (w->offset + (marked - data)) & ~511L;
        memcpy(old_sector, bytes + sector, 512);
      }
      if (is_bad == 2 && sector - w->offset < w->size)
        is_bad = 0;
      memcpy(bytes + w->offset, data, w->size);
      if (durable && !is_cut) {
        *newest = malloc(sizeof **newest + w->size);
        **newest = (struct cached){0, writes++, w->offset, w->size};
        memcpy((*newest)->bytes, w + 1, w->size);
        newest = &(*newest)->next;
      }
      pthread_mutex_unlock(&cache);
      REPLY(fuse_write_out, w->size)
    }
    case FUSE_FSYNC: {
      size_t end = writes;
      if (flush)
        usleep(flush);
      pthread_mutex_lock(&cache);
      if (is_armed && sector >= 0) {
        settle(writes, 0, size);
        durable = memcpy(realloc(durable, size), bytes, size);
        memcpy(durable + sector, old_sector, 512);
        is_armed = 0, hangs = is_cut = 1;
      }
      pthread_mutex_unlock(&cache);
      while (hangs)
        usleep(1000);
      pthread_mutex_lock(&cache);
      settle(end, 100, size);
      pthread_mutex_unlock(&cache);
      while (hangs && is_cut)
        usleep(1000);
      reply(h, 0, 0, 0);
      break;
    }
    case FUSE_FLUSH:
    case FUSE_RELEASE:
      reply(h, 0, 0, 0);
      break;
    case FUSE_FORGET:
    case FUSE_BATCH_FORGET:
    case FUSE_INTERRUPT:
      break;
    default:
      reply(h, ENOSYS, 0, 0);
    }
  }
}

int main(int count, char **words) {
  char line[99];
  long a, b, c;
  pthread_t thread;
  bytes = calloc(size = atol(words[2]) << 20, 1);
  sprintf(line, "fd=%d,rootmode=40000,user_id=0,group_id=0,allow_other",
          fd = open("/dev/fuse", O_RDWR));
  if (mount("drive", words[1], "fuse", 0, line))
    return 2;
  for (int i = 0; i < 12; i++)
    pthread_create(&thread, 0, serve, 0);
  while (printf("%ld %ld %ld\n", (long)wrong_times, (long)reads, (long)is_cut), fflush(stdout),
         fgets(line, 99, stdin)) {
    if (!strncmp(line, "mark ", 5)) {
      for (int i = 0; i < 16; i++)
        sscanf(line + 5 + 2 * i, "%2hhx", mark + i);
      sector = -1, seeks_mark = 1;
    }
    if (!strcmp(line, "arm\n"))
      is_armed = 1;
    if (sscanf(line, "flip %ld", &a) == 1)
      flip_at = reads + a;
    if (sscanf(line, "eio %ld", &a) == 1)
      eio_at = reads + a;
    if (sscanf(line, "bad %ld", &a) == 1)
      is_bad = a;
    if (sscanf(line, "late %ld %ld", &a, &b) == 2)
      late_ms = a, late_at = reads + b;
    if (sscanf(line, "misread %ld %ld", &a, &b) == 2)
      wrong_at = a, wrong_times = b;
    if (sscanf(line, "slow %ld", &a))
      delay = a;
    if (sscanf(line, "flush %ld", &a))
      flush = a;
    if (sscanf(line, "hang %ld", &a))
      hangs = a;
    pthread_mutex_lock(&cache);
    if (!strcmp(line, "cache\n"))
      durable = memcpy(malloc(size), bytes, size);
    if (sscanf(line, "cut %ld %ld %ld", &a, &b, &c) == 3)
      hangs = is_cut = 1, srandom(c), settle(writes, a, b * 512);
    if (!strcmp(line, "revive\n"))
      memcpy(bytes, durable, size), is_cut = 0;
    pthread_mutex_unlock(&cache);
  }
}

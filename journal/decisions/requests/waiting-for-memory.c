// The time of a miss: one chain of dependent loads, or several side by side, on small and on huge pages.
#define _GNU_SOURCE
#include <stdio.h>
#include <stdlib.h>
#include <sys/mman.h>
#include <time.h>
static double now(){struct timespec t;clock_gettime(CLOCK_THREAD_CPUTIME_ID,&t);return t.tv_sec*1e9+t.tv_nsec;}
int main(){for(int huge=0;huge<2;huge++)for(size_t mb=8;mb<=512;mb*=8){size_t n=mb<<14;
 long*a=(long*)(((size_t)mmap(0,(mb+2)<<20,3,MAP_PRIVATE|MAP_ANONYMOUS,-1,0)|0x1fffff)+1);madvise(a,mb<<20,huge?MADV_HUGEPAGE:MADV_NOHUGEPAGE);
 for(size_t i=0;i<n;i++)a[i*8]=i*8;
 for(size_t i=n-1;i;i--){size_t j=random()%i;long t=a[i*8];a[i*8]=a[j*8];a[j*8]=t;}
 printf("%s pages, %3zu MB:",huge?" huge":"small",mb);
 for(int k=1;k<=16;k*=4){long p[16],s=0;for(int j=0;j<k;j++)p[j]=random()%n*8;double t=now();
  for(int i=0;i<1000000/k;i++)for(int j=0;j<k;j++)p[j]=a[p[j]];
  for(int j=0;j<k;j++)s+=p[j];printf(" %d at once %.0f ns%s",k,(now()-t)/1e6,s<0?"!":";");}
 puts("");munmap(a,mb<<20);}}

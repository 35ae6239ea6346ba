# Usage, in a directory with the load-curve.csv of measure-load-curve.sh: gnuplot load-curve.gnuplot
set terminal svg size 720,400 font "sans-serif,13" background "white"
set output "load-curve.svg"
set datafile separator ","
set xlabel "Verified read-backs per second on one shard, thousands"
set ylabel "Scheduled commit to read-back, ms"
set xrange [0:]
set yrange [1:]
set logscale y
set grid
set key top left
plot for [column = 5:3:-1] "load-curve.csv" skip 1 using ($2 / 1000):column \
  with linespoints linewidth 2 pointtype 7 pointsize 0.6 title word("p50 p99 p99.9", column - 2)

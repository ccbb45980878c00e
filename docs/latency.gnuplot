# Plots the first table of performance.md. Run `gnuplot latency.gnuplot` in this directory.
set terminal svg size 640,320 font "sans-serif,13" background "white"
set output "latency.svg"
set datafile separator "|"
set xlabel "Offered load, thousand tx/s"
set ylabel "Latency, ms"
set xrange [0:220]
set yrange [0:*]
set key top left
set grid
rows = "< grep -E '^[|] .(reference|triple-load|high-load). ' performance.md | tr -d ,"
plot rows using ($3 / 1000):5 with linespoints linewidth 2 pointtype 7 title "p99", \
     rows using ($3 / 1000):4 with linespoints linewidth 2 pointtype 5 title "p50"

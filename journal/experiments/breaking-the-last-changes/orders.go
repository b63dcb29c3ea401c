// orders: how often two walks of one map, keyed as the Go client's watches are, give the same order.
package main

import "fmt"

type watch struct {
	path string
	kind int
}

func main() {
	for _, count := range []int{130, 1300, 3400, 8000} {
		same, pairs := 0, 0
		for ; pairs < 200000; pairs += 20000 {
			watches := map[watch]int{}
			for i := 1; i <= count; i++ {
				watches[watch{fmt.Sprint("/", i), 0}] = i
			}
			var last [200]int
			for n := 0; n <= 20000; n++ {
				// The first 200 stand for the whole order.
				var order [200]int
				at := 0
				for _, i := range watches {
					if order[at] = i; at == len(order)-1 {
						break
					}
					at++
				}
				if order == last {
					same++
				}
				last = order
			}
		}
		fmt.Println(count, "watches:", same, "of", pairs)
	}
}
